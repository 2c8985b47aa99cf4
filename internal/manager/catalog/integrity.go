package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/rowstore"
	"github.com/suvela/depotfs/internal/manager/failstop"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// Pebble's checksums do not notice a file that is missing from its manifest. So the state
// record holds a digest of the other rows, which each transaction updates.
//
// A store that is opened or restored verifies its rows against the digest before it applies a
// command or answers a request. Renewal waits only for residentTables, and then checks each
// depot's part of the index by its row count. Managers also compare their digests, which finds a
// copy that is consistent but wrong.

// checkpointCount is the number of ticks of the catalog's clock for which a digest stays comparable.
const checkpointCount = 32

// residentTables are small, and are verified before the first view is published.
var residentTables = []byte{core.TableDepot, core.TableDepotUsage, core.TableDiscarded, core.TableHold, core.TableRevoked, core.TableUpload}

// verification is the check of the rows that a store loaded.
type verification struct {
	residentErr error
	cancel      context.CancelFunc
	done        chan struct{}
	err         error       // valid once done is closed
	isConfirmed atomic.Bool // by ConfirmDigest
}

func (v *verification) waitForResult(ctx context.Context) error {
	select {
	case <-v.done:
	case <-ctx.Done():
	}
	select {
	case <-v.done: // also if ctx has ended
		return v.err
	default:
		return fmt.Errorf("verifying this manager's copy: %w", ctx.Err())
	}
}

// startVerification migrates and checks all rows in the background. It owns s.state until waitForResult returns.
func (s *Store) startVerification() {
	running := s.verification
	ctx, cancel := context.WithCancel(context.Background())
	running.cancel = cancel
	go func() {
		defer close(running.done)
		if running.err = s.finishMigration(ctx); running.err != nil {
			return
		}
		if s.state.Digest == nil { // an earlier release wrote the rows
			s.state.Digest, running.err = s.computeDigest(ctx, &rowstore.Reader{Source: s.db}, runtime.GOMAXPROCS(0))
		} else {
			running.err = s.VerifyRows(ctx, runtime.GOMAXPROCS(0))
		}
	}()
}

func (s *Store) stopVerification() {
	if s.verification.cancel != nil {
		s.verification.cancel()
		<-s.verification.done
	}
}

// VerifyRows checks the latest view against its digest, with up to concurrency scans at once. It reports damage to OnCorruption.
func (s *Store) VerifyRows(ctx context.Context, concurrency int) error {
	view := s.OpenView()
	defer view.Close()
	if view.Digest == nil {
		return nil
	}
	scanned, err := s.computeDigest(ctx, &view.Rows, concurrency)
	return s.reportDamage(cmp.Or(err, view.Digest.CheckTables(scanned, core.ListDigestedTables())))
}

func (s *Store) computeDigest(ctx context.Context, rows *rowstore.Reader, concurrency int) (*rowstore.Digest, error) {
	parts, splitErr := rowstore.SplitKeys(s.db, minPartBytes)
	digest, err := rowstore.ComputeDigest(ctx, rows, core.ListDigestedTables(), parts, concurrency)
	return digest, cmp.Or(splitErr, err)
}

func (s *Store) reportDamage(err error) error {
	if s.config.OnCorruption != nil && failstop.IsDamage(err) {
		s.config.OnCorruption(err)
	}
	return err
}

// CheckDepotIndex returns an error unless a scan of the depot's index that yielded rowCount rows is known to be complete.
func (v *View) CheckDepotIndex(depot core.DepotNumber, rowCount int64) error {
	if expected := v.GetDepotUsage(depot).Replicas; rowCount != expected {
		return fmt.Errorf("%w: the index of depot %d has %d rows, expected %d", failstop.ErrDamaged, depot, rowCount, expected)
	}
	return v.verification.residentErr
}

// recordCheckpoint notes the digest at a revision that advanced the catalog's time, as every manager does.
func (s *Store) recordCheckpoint() {
	checkpoint := &pb.CatalogCheckpoint{Revision: uint64(s.state.Revision()), Digest: xxhash.Sum64(s.state.Digest.Encode())}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkpoints = append(s.checkpoints[max(0, len(s.checkpoints)+1-checkpointCount):], checkpoint)
}

// ListCheckpoints returns the digests at recent revisions, oldest first.
func (s *Store) ListCheckpoints() []*pb.CatalogCheckpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.checkpoints)
}

// ConfirmDigest records that a majority of the voters has checkpoint, which came from ListCheckpoints.
// It has no effect if the rows have been restored since. The next command stores the confirmation.
func (s *Store) ConfirmDigest(checkpoint *pb.CatalogCheckpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(s.checkpoints, checkpoint) {
		s.latest.verification.isConfirmed.Store(true)
	}
}

// CheckDigestConfirmed returns CodeUnavailable while the store must not answer, for lack of ConfirmDigest.
func (s *Store) CheckDigestConfirmed() error {
	view := s.OpenView()
	defer view.Close()
	return s.checkViewConfirmed(view)
}

func (s *Store) checkViewConfirmed(view *View) error {
	if s.config.RequireConfirmedDigest && view.IsDigestUnconfirmed && !view.verification.isConfirmed.Load() {
		return core.WrapUnavailable(errors.New("this manager's upgraded copy has not yet matched those of a majority of the voters; if this lasts, see its log"))
	}
	return nil
}
