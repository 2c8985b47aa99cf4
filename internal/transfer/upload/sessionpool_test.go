package upload

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	"github.com/suvela/depotfs/internal/link"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/upload/session"
)

// unavailableUploads opens no upload before returnsAt. Like the manager client, it waits for that for up to timeout.
type unavailableUploads struct {
	pbconnect.UploadServiceClient
	returnsAt time.Time
	timeout   time.Duration
}

func (u unavailableUploads) OpenUpload(context.Context, *pb.OpenUploadRequest) (*pb.OpenUploadResponse, error) {
	if time.Sleep(min(time.Until(u.returnsAt), u.timeout)); time.Now().Before(u.returnsAt) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("no quorum"))
	}
	return &pb.OpenUploadResponse{Policy: &pb.Policy{MinReplicas: 3}, HeartbeatIntervalNanos: int64(time.Hour)}, nil
}

func (unavailableUploads) CloseUpload(context.Context, *pb.CloseUploadRequest) (*pb.CloseUploadResponse, error) {
	return &pb.CloseUploadResponse{}, nil
}

func TestEachCallerOfASharedSessionWaitsForItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 30 * time.Second
		uploads := unavailableUploads{returnsAt: time.Now().Add(40 * time.Second), timeout: timeout}
		pool := &sessionPool{ctx: t.Context(), cluster: session.Cluster{Uploads: uploads, Network: link.NewNetwork(t.Context(), link.Config{}), Timeout: timeout}}
		defer pool.close()
		var callers sync.WaitGroup
		for delay, isSuccessExpected := range map[time.Duration]bool{0: false, 5 * time.Second: false, 20 * time.Second: true} {
			callers.Go(func() {
				time.Sleep(delay)
				err := pool.withSession(session.Options{IsShared: true}, "/"+delay.String(), func(*session.Session) error { return nil })
				assert.Equal(t, isSuccessExpected, err == nil, "%v: %v", delay, err)
			})
		}
		callers.Wait()
	})
}
