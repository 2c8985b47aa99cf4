package catalog

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// minPartBytes is the size of the table files from which a range of keys is a part of a snapshot, or one scan of a verification.
var minPartBytes uint64 = 32 << 20

type snapshot struct {
	store       *Store
	view        *View
	parts       []rowstore.Range
	partDigests []*rowstore.Digest
}

// Snapshot implements [consensus.StateMachine].
func (s *Store) Snapshot() (consensus.Snapshot, error) {
	parts, err := rowstore.SplitKeys(s.db, minPartBytes)
	if err != nil {
		return nil, err
	}
	return snapshot{store: s, view: s.OpenView(), parts: parts, partDigests: make([]*rowstore.Digest, len(parts))}, nil
}

func (s snapshot) AppliedIndex() uint64 { return uint64(s.view.Revision()) }

func (s snapshot) Close() error {
	s.view.Close()
	return nil
}

func (s snapshot) CountParts() int { return len(s.parts) }

// WritePart writes a new table file. Unlike the database's own, it has no overwritten rows, and can be ingested beside open views.
func (s snapshot) WritePart(index int, destination io.Writer) (err error) {
	options := s.store.options.MakeWriterOptions(lastLevel, s.store.db.TableFormat())
	s.partDigests[index], err = rowstore.WriteTable(&s.view.Rows, s.parts[index], options, destination)
	return err
}

func (s snapshot) VerifyParts() error { return s.checkDigest(rowstore.SumDigests(s.partDigests)) }

func (s snapshot) WriteTo(destination io.Writer) (int64, error) {
	var scanned rowstore.Digest
	byteCount, err := rowstore.WriteSnapshot(&s.view.Rows, destination, &scanned)
	if err != nil {
		return byteCount, s.store.reportDamage(err)
	}
	return byteCount, s.checkDigest(&scanned)
}

// checkDigest keeps damage from reaching another manager or a backup.
func (s snapshot) checkDigest(scanned *rowstore.Digest) error {
	if s.view.Digest == nil {
		return nil
	}
	return s.store.reportDamage(s.view.Digest.CheckTables(scanned, core.ListDigestedTables()))
}

// VerifySnapshot fails if a snapshot is truncated or damaged.
func VerifySnapshot(source io.Reader) error {
	return rowstore.ReadSnapshot(source, func(_, _ []byte) error { return nil })
}

// ListSnapshotDepots returns the depots and the revoked names in a snapshot.
func ListSnapshotDepots(source io.Reader) (depots []replication.Depot, revokedNames []string, err error) {
	err = rowstore.ReadSnapshot(source, func(rowKey, value []byte) error {
		if name, isRevoked := bytes.CutPrefix(rowKey, core.NewKey(core.TableRevoked)); isRevoked {
			revokedNames = append(revokedNames, string(name))
		}
		if !bytes.HasPrefix(rowKey, core.NewKey(core.TableDepot)) {
			return nil
		}
		record, err := rowstore.DecodeMessage[pb.DepotRecord](rowKey[1:], value)
		if err != nil {
			return err
		}
		depot, err := replication.DecodeDepotRecord(record)
		depots = append(depots, depot)
		return err
	})
	return depots, revokedNames, err
}

// Restore implements [consensus.StateMachine].
func (s *Store) Restore(backup io.Reader) error {
	temporaryDirectory := s.config.FileSystem.PathJoin(s.config.Directory, "restore")
	options := s.options.MakeWriterOptions(lastLevel, s.db.TableFormat())
	if err := rowstore.ConvertSnapshot(backup, s.config.FileSystem, temporaryDirectory, options, s.Install); err != nil {
		return fmt.Errorf("restore catalog: %w", err)
	}
	return nil
}

// Install implements [consensus.StateMachine]. It ingests the table files in one atomic step, and then verifies the rows as
// after a start. Until that step, and in the views that were opened before, the old state stays whole.
func (s *Store) Install(partPaths []string) error {
	for _, path := range partPaths {
		if err := s.verifyTableFile(context.Background(), path); err != nil {
			return fmt.Errorf("verify %s: %w", path, err)
		}
	}
	s.stopVerification()
	if err := s.db.Ingest(context.Background(), partPaths); err != nil {
		return err
	}
	s.mutex.Lock()
	s.checkpoints = nil // they describe the rows that were replaced
	s.mutex.Unlock()
	return s.reloadState()
}

// OpenBackup returns a snapshot, and the last_content_id with which to record it once it is stored.
func (s *Store) OpenBackup() (consensus.Snapshot, exnode.ContentID) {
	view := s.OpenView()
	return snapshot{store: s, view: view}, view.LastContent
}
