package catalog

import (
	"bytes"
	"fmt"
	"io"

	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

type snapshot struct {
	store *Store
	view  *View
}

// Snapshot implements [consensus.StateMachine].
func (s *Store) Snapshot() (consensus.Snapshot, error) { return snapshot{s, s.OpenView()}, nil }

func (s snapshot) AppliedIndex() uint64 { return uint64(s.view.revision) }

func (s snapshot) Close() error {
	s.view.Close()
	return nil
}

// WriteTo fails if the rows do not match their digest, so that damage reaches no other manager and no backup.
func (s snapshot) WriteTo(destination io.Writer) (int64, error) {
	var scanned rowstore.Digest
	byteCount, err := rowstore.WriteSnapshot(&s.view.rows, destination, &scanned)
	if err == nil && s.view.digest != nil {
		err = s.view.digest.CheckTables(&scanned, listDigestedTables())
	}
	return byteCount, s.store.reportDamage(err)
}

// VerifySnapshot fails if a snapshot is truncated or damaged.
func VerifySnapshot(source io.Reader) error {
	return rowstore.ReadSnapshot(source, func(_, _ []byte) error { return nil })
}

// ListSnapshotDepots returns the depots and the revoked names in a snapshot.
func ListSnapshotDepots(source io.Reader) (depots []Depot, revokedNames []string, err error) {
	err = rowstore.ReadSnapshot(source, func(rowKey, value []byte) error {
		if name, isRevoked := bytes.CutPrefix(rowKey, newKey(tableRevoked)); isRevoked {
			revokedNames = append(revokedNames, string(name))
		}
		if !bytes.HasPrefix(rowKey, newKey(tableDepot)) {
			return nil
		}
		record, err := rowstore.DecodeMessage[pb.DepotRecord](rowKey[1:], value)
		if err != nil {
			return err
		}
		depot, err := decodeDepotRecord(record)
		depots = append(depots, depot)
		return err
	})
	return depots, revokedNames, err
}

// Restore implements [consensus.StateMachine].
func (s *Store) Restore(source io.Reader) error {
	temporaryDirectory := s.config.FileSystem.PathJoin(s.config.Directory, "restore")
	if err := rowstore.Restore(s.db, s.options, temporaryDirectory, source, s.stopVerification); err != nil {
		return fmt.Errorf("restore catalog: %w", err)
	}
	s.mutex.Lock()
	s.checkpoints = nil // they describe the rows that were replaced
	s.mutex.Unlock()
	return s.reloadState()
}
