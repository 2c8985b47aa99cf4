package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/suvela/depotfs/internal/base/budget"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/wait"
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

const (
	minCompactionInterval = 5 * time.Second
	// compactionPauseFactor is the pause after a compaction, as a multiple of its duration.
	compactionPauseFactor = 10
)

// RunCompaction frees the disk space of deleted rows while isDiskFilled returns true, until ctx
// ends. Pebble does that only as further writes arrive, and a filled disk has those refused.
func (s *Store) RunCompaction(ctx context.Context, isDiskFilled func() bool) {
	for pause := time.Duration(0); wait.Sleep(ctx, max(minCompactionInterval, pause)) == nil; {
		startTime := time.Now()
		if isDiskFilled() && !s.config.ReadOnly {
			if err := s.db.Compact(ctx, []byte{0}, []byte{0xff}, true); err != nil && ctx.Err() == nil {
				slog.Warn("compacting the catalog failed", "error", err)
			}
		}
		pause = compactionPauseFactor * time.Since(startTime)
	}
}

// VerifyTableFiles checks the checksums of Pebble's table files on the disk, whose damage a scan
// of the rows misses while they are cached. It reports damage to OnCorruption.
func (s *Store) VerifyTableFiles(ctx context.Context) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		path := s.config.FileSystem.PathJoin(s.config.Directory, table.BackingSSTNum.String()+".sst")
		if cached, err := os.Open(path); err == nil {
			platform.DropCache(cached, 0, 0)
			cached.Close()
		}
		err := cmp.Or(ctx.Err(), s.verifyTableFile(ctx, path))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a compaction may have deleted it
			return s.reportDamage(fmt.Errorf("verify %s: %w", path, err))
		}
	}
	return nil
}

func (s *Store) verifyTableFile(ctx context.Context, path string) error {
	file, err := s.config.FileSystem.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return cmp.Or(err, file.Close())
	}
	table, err := sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return cmp.Or(err, readable.Close())
	}
	return cmp.Or(table.ValidateBlockChecksums(), table.Close())
}
