package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/units"
	"github.com/suvela/depotfs/internal/base/wait"
	"github.com/suvela/depotfs/internal/rpc/errorkind"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/transfer/managerclient"
)

const retirementPollInterval, retirementRetryInterval = 500 * time.Millisecond, 5 * time.Second

// Retirement moves a depot's replicas to other depots, with the depot's own credentials.
// The depot should be running, so that it can serve as a source. The caller must call Close.
type Retirement struct {
	directory Directory
	managers  *managerclient.Client
	service   pbconnect.RetirementServiceClient
	timeout   time.Duration
}

// OpenRetirement prepares the retirement of the depot in d. timeout limits every wait without progress.
func (d Directory) OpenRetirement(timeout time.Duration) (*Retirement, error) {
	config, err := d.LoadConfig()
	if err != nil {
		return nil, fmt.Errorf("%s holds no depot: %w", d, err)
	}
	if config.Role != identity.RoleDepot {
		return nil, fmt.Errorf("%s holds a %s, not a depot", d, config.Role)
	}
	connection, err := d.connectToManagers(config, timeout)
	if err != nil {
		return nil, err
	}
	return &Retirement{directory: d, managers: connection.Managers, service: managerclient.NewService(connection.Managers, pbconnect.NewRetirementServiceClient), timeout: timeout}, nil
}

// Close closes the connections to the managers.
func (r *Retirement) Close() { r.managers.Close() }

// SetRetiring starts or cancels the retirement, which continues without this process.
func (r *Retirement) SetRetiring(ctx context.Context, isRetiring bool) error {
	_, err := r.service.SetRetiring(ctx, &pb.SetRetiringRequest{RequestId: managerclient.NewRequestID(), Retiring: isRetiring})
	switch path := r.directory.resolvePath(retirementFile); {
	case err != nil:
		return err
	case isRetiring:
		_ = os.WriteFile(path, nil, 0o600) // a depot must be able to retire from a disk that fails
		return nil
	default:
		return os.RemoveAll(path)
	}
}

// repeatRetirements requests the depot's retirement again after each value from newEpochs, because
// a restore or recovery may have lost it. It returns when ctx ends.
func (n *runningNode) repeatRetirements(ctx context.Context, newEpochs <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-newEpochs:
		}
		for err := n.repeatRetirement(ctx); err != nil && wait.Sleep(ctx, retirementRetryInterval) == nil; err = n.repeatRetirement(ctx) {
			n.logger.Warn("cannot repeat the retirement", "error", err)
		}
	}
}

func (n *runningNode) repeatRetirement(ctx context.Context) error {
	if _, err := os.Stat(n.directory.resolvePath(retirementFile)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	retirement, err := n.directory.OpenRetirement(client.DefaultTimeout)
	if err != nil {
		return err
	}
	defer retirement.Close()
	return retirement.SetRetiring(ctx, true)
}

// WaitUntilEmpty returns once no replica is listed on the depot. onProgress receives what remains whenever that changes.
func (r *Retirement) WaitUntilEmpty(ctx context.Context, onProgress func(replicaCount, byteCount int64)) error {
	var last *pb.GetRetirementResponse
	for progressAt := time.Now(); last == nil || time.Since(progressAt) < r.timeout; {
		response, err := r.service.GetRetirement(ctx, &pb.GetRetirementRequest{})
		switch {
		case err != nil:
			return err
		case !response.GetRetiring():
			return fmt.Errorf("%w: the retirement was cancelled", errorkind.ErrConflict)
		case response.GetReplicas() == 0:
			return nil
		case response.GetReplicas() != last.GetReplicas():
			progressAt = time.Now()
			onProgress(response.GetReplicas(), response.GetBytes())
		}
		last = response
		if err := wait.Sleep(ctx, retirementPollInterval); err != nil {
			return err
		}
	}
	err := fmt.Errorf("keep the disk for now: %d replicas (%v) did not move for %v, and the retirement continues", last.GetReplicas(), units.Size(last.GetBytes()), r.timeout)
	if shortage := last.GetShortage(); shortage != "" {
		return fmt.Errorf("%w; without this depot, the cluster has %s", err, shortage)
	}
	return err
}
