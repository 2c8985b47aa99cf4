package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/suvela/depotfs/internal/base/platform"
)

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
