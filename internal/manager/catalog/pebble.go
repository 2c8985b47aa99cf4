package catalog

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

const (
	// maxCacheSize bounds the block cache and the memtables together. A small host gives them less.
	maxCacheSize = 384 << 20
	memTableSize = 32 << 20
	maxOpenFiles = 1000
	lastLevel    = 6
	// Each block that is read costs a system call, an allocation and a cache entry, which dominate a scan of smaller ones.
	blockSize, indexBlockSize = 16 << 10, 64 << 10
	// bloomBitsPerKey gives 1% false positives. Most lookups of an upload are for keys that do not exist.
	bloomBitsPerKey = 10
)

func newPebbleOptions(config StoreConfig) *pebble.Options {
	options := &pebble.Options{
		FS:                          config.FileSystem,
		ReadOnly:                    config.ReadOnly,
		Logger:                      pebbleLogger{cmp.Or(config.Logger, slog.Default())},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		MaxOpenFiles:                min(maxOpenFiles, transport.GetDescriptorShare()),
		CacheSize:                   min(maxCacheSize, budget.Get().ServerHeapBytes/2),
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       48,
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (lower, upper int) { return 1, 3 },
	}
	if config.OnCorruption != nil {
		options.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { config.OnCorruption(info.Details) }}
	}
	options.Levels[0] = pebble.LevelOptions{ // deeper levels inherit them
		FilterPolicy: bloom.FilterPolicy(bloomBitsPerKey), BlockSize: blockSize, IndexBlockSize: indexBlockSize,
		Compression: func() *block.CompressionProfile { return block.MinLZCompression },
	}
	options.EnsureDefaults()
	return options
}

// pebbleLogger sends Pebble's messages to the structured log.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.logger.Debug("catalog database event", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error("catalog database failed", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it when it cannot continue safely.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	panic(fmt.Sprintf(format, args...))
}
