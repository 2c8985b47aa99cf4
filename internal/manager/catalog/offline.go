package catalog

import (
	"context"
	"slices"

	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// These changes are not in the log. They are for the store of a stopped manager, whose rows every other manager will copy.

func (s *Store) changeOffline(change func(*transaction) error) error {
	if err := s.verification.waitForResult(context.Background()); err != nil {
		return err
	}
	t := s.beginTransaction(s.state.Revision(), nil)
	defer t.Close()
	if err := change(t); err != nil {
		return err
	}
	if err := s.commitTransaction(t); err != nil {
		return err
	}
	s.publishView()
	return s.Sync()
}

// AcceptRows verifies the rows, stores their digest, and returns an admin's login. See [StoreConfig.IgnoreDigest].
func (s *Store) AcceptRows() (admin identity.Identity, _ error) {
	err := s.changeOffline(func(t *transaction) (err error) {
		admin, err = t.FindAdminLogin()
		return err
	})
	return admin, err
}

// CompleteActivation follows the start of an epoch, and returns those of the revoked names that were still valid.
// It also closes every user's entries to the others, and marks the depots with absentNumbers as absent.
func (s *Store) CompleteActivation(revocations *pb.RepeatRevocationsCommand, absentNumbers ...uint32) (names []string, _ error) {
	err := s.changeOffline(func(t *transaction) error {
		isRevoked := map[string]bool{}
		for name, err := range t.ScanRevokedNames() {
			if isRevoked[name] = true; err != nil {
				return err
			}
		}
		names = slices.DeleteFunc(slices.Clone(revocations.GetNames()), func(name string) bool { return isRevoked[name] })
		t.SetDepotsAbsent(absentNumbers, true)
		t.FirstReadDay = 0 // later reads are lost
		if err := t.SuspendModes(); err != nil {
			return err
		}
		return t.RepeatRevocations(revocations)
	})
	return names, err
}

// RecordRestoredBackup records the present rows as the latest backup. No backup has its own record, which follows its storage.
func (s *Store) RecordRestoredBackup() error {
	return s.changeOffline(func(t *transaction) error {
		return t.RecordBackup(&pb.RecordBackupRequest{LastContentId: uint64(t.LastContent)})
	})
}

// IsVerifying reports whether the store is still checking the rows that it has opened or received. It does no I/O.
func (s *Store) IsVerifying() bool {
	view := s.OpenView()
	defer view.Close()
	select {
	case <-view.verification.done:
		return false
	default:
		return true
	}
}
