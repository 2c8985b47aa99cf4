package uploadservice

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/manager/directory"
	"github.com/suvela/depotfs/internal/manager/renewal"
	"github.com/suvela/depotfs/internal/manager/renewal/lease"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

const reservedBytes = 1000

// heartbeatFixture is a running service whose proposals are counted, and can be held back. It needs a synctest bubble.
type heartbeatFixture struct {
	catalog.Log
	catalog       *catalogtest.Fixture
	t             *testing.T
	ctx           context.Context
	service       *Service
	proposalCount atomic.Int64
	hasNoQuorum   atomic.Bool
}

func (f *heartbeatFixture) Propose(ctx context.Context, command []byte) (consensus.Result, error) {
	for f.proposalCount.Add(1); f.hasNoQuorum.Load(); time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil {
			return consensus.Result{}, ctx.Err()
		}
	}
	return f.Log.Propose(ctx, command)
}

func runHeartbeatTest(t *testing.T, test func(*testing.T, *heartbeatFixture)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &heartbeatFixture{catalog: catalogtest.New(t), t: t, ctx: catalogtest.WithUser(ctx, "alice")}
		f.Log = f.catalog.Log
		f.catalog.AddSites(3)
		resolver := &renewal.Resolver{Directory: directory.New(slog.Default(), &identity.Revocations{}), Leases: lease.NewTable()}
		f.service = New(Config{Catalog: catalog.New(f.catalog.Store, f), Resolver: resolver})
		var loop sync.WaitGroup
		defer loop.Wait()
		defer cancel()
		loop.Go(func() { f.service.Run(ctx) })
		test(t, f)
	})
}

func (f *heartbeatFixture) openUpload(root string) *pb.UploadToken {
	opened, err := f.catalog.OpenUpload(f.ctx, &pb.OpenUploadRequest{Root: []byte(root), RemainingBytes: reservedBytes}, 1<<30)
	require.NoError(f.t, err)
	return opened.GetToken()
}

func (f *heartbeatFixture) sendHeartbeat(ctx context.Context, token *pb.UploadToken, remainingBytes, doneBytes int64) error {
	_, err := f.service.UpdateUpload(ctx, &pb.UpdateUploadRequest{
		Token: token, RemainingBytes: remainingBytes, IsPeriodic: true, Progress: &pb.UploadProgress{DoneBytes: doneBytes},
	})
	return err
}

func (f *heartbeatFixture) getUpload(token *pb.UploadToken) (catalog.Upload, bool) {
	upload, found, err := f.catalog.GetView().GetUpload(catalog.UploadID(token.GetId()))
	require.NoError(f.t, err)
	return upload, found
}

// queueHeartbeat returns once a heartbeat of token has been answered, and waits for the next batch.
func (f *heartbeatFixture) queueHeartbeat(token *pb.UploadToken, doneBytes int64) {
	require.NoError(f.t, f.sendHeartbeat(f.ctx, token, reservedBytes, 0))
	synctest.Wait()
	require.NoError(f.t, f.sendHeartbeat(f.ctx, token, reservedBytes, doneBytes))
}

func (f *heartbeatFixture) runClock(duration time.Duration) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		f.catalog.AdvanceTime(time.Second)
	}
}

func TestHeartbeatsShareOneCommandForEachInterval(t *testing.T) {
	const uploadCount, heartbeatCount = 100, 8
	runHeartbeatTest(t, func(t *testing.T, f *heartbeatFixture) {
		silent := f.openUpload("/silent")
		var tokens []*pb.UploadToken
		var clients sync.WaitGroup
		for index := range uploadCount {
			token := f.openUpload(fmt.Sprint("/", index))
			tokens = append(tokens, token)
			clients.Go(func() {
				time.Sleep(time.Duration(index) * 2 * time.Second / uploadCount)
				for count := range int64(heartbeatCount) {
					assert.NoError(t, f.sendHeartbeat(f.ctx, token, reservedBytes, count+1))
					time.Sleep(2 * time.Second)
				}
			})
		}
		f.runClock(2*heartbeatCount*time.Second + 2*time.Second)
		clients.Wait()
		require.LessOrEqual(t, f.proposalCount.Load(), int64(2*heartbeatCount*time.Second/heartbeatBatchInterval+2))
		for _, token := range tokens {
			upload, _ := f.getUpload(token)
			require.False(t, upload.Interrupted)
			require.EqualValues(t, heartbeatCount, upload.Progress.GetDoneBytes())
		}
		upload, _ := f.getUpload(silent)
		require.True(t, upload.Interrupted)

		require.NoError(t, f.sendHeartbeat(f.ctx, silent, 0, 0))
		upload, _ = f.getUpload(silent)
		require.False(t, upload.Interrupted)
	})
}

func TestQueuedHeartbeatDoesNotUndoALaterCommand(t *testing.T) {
	t.Run("close", func(t *testing.T) {
		runHeartbeatTest(t, func(t *testing.T, f *heartbeatFixture) {
			token := f.openUpload("/run")
			f.queueHeartbeat(token, 1)
			_, err := f.service.CloseUpload(f.ctx, &pb.CloseUploadRequest{Token: token, KeepResumable: true})
			require.NoError(t, err)
			f.runClock(2 * time.Second)
			upload, _ := f.getUpload(token)
			require.True(t, upload.Interrupted)
		})
	})
	t.Run("update", func(t *testing.T) {
		runHeartbeatTest(t, func(t *testing.T, f *heartbeatFixture) {
			token := f.openUpload("/run")
			f.queueHeartbeat(token, 1)
			require.NoError(t, f.sendHeartbeat(f.ctx, token, reservedBytes/2, 2))
			f.runClock(2 * time.Second)
			upload, _ := f.getUpload(token)
			require.EqualValues(t, reservedBytes/2, upload.RemainingBytes)
			require.EqualValues(t, 2, upload.Progress.GetDoneBytes())
		})
	})
	t.Run("removal of the root", func(t *testing.T) {
		runHeartbeatTest(t, func(t *testing.T, f *heartbeatFixture) {
			killed, live := f.openUpload("/run/killed"), f.openUpload("/run/live")
			f.queueHeartbeat(killed, 1)
			removal := &pb.RemoveRequest{Path: []byte("/run"), Recursive: true}
			f.catalog.MustPropose(f.ctx, &pb.Command{Operation: &pb.Command_Remove{Remove: removal}})
			require.NoError(t, f.sendHeartbeat(f.ctx, live, reservedBytes, 0))
			f.runClock(12 * time.Second)
			_, found := f.getUpload(killed)
			require.False(t, found)
			_, found = f.getUpload(live)
			require.True(t, found)
		})
	})
}

func TestManagerThatCannotCommitStopsAnsweringHeartbeats(t *testing.T) {
	runHeartbeatTest(t, func(t *testing.T, f *heartbeatFixture) {
		token := f.openUpload("/run")
		f.hasNoQuorum.Store(true)
		require.NoError(t, f.sendHeartbeat(f.ctx, token, reservedBytes, 1))
		time.Sleep(2 * time.Second)
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(f.sendHeartbeat(f.ctx, token, reservedBytes, 2)))

		f.hasNoQuorum.Store(false)
		require.NoError(t, f.sendHeartbeat(f.ctx, token, reservedBytes, 3))
		upload, _ := f.getUpload(token)
		require.EqualValues(t, 3, upload.Progress.GetDoneBytes())
	})
}

func TestHeartbeatWithAnotherUsersOrAnEndedTokenIsRejected(t *testing.T) {
	runHeartbeatTest(t, func(t *testing.T, f *heartbeatFixture) {
		token := f.openUpload("/run")
		err := f.sendHeartbeat(catalogtest.WithUser(f.ctx, "bob"), token, reservedBytes, 0)
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
		_, err = f.service.CloseUpload(f.ctx, &pb.CloseUploadRequest{Token: token})
		require.NoError(t, err)
		require.Equal(t, connect.CodeAborted, connect.CodeOf(f.sendHeartbeat(f.ctx, token, reservedBytes, 0)))
	})
}
