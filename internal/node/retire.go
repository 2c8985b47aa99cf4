package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/suvela/depotfs/client"
	"github.com/suvela/depotfs/internal/base/atomicfile"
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
	if err := d.CheckFileOwner(); err != nil {
		return nil, err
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
	response, err := r.service.SetRetiring(ctx, &pb.SetRetiringRequest{RequestId: managerclient.NewRequestID(), Retiring: isRetiring})
	switch path := r.directory.resolvePath(retirementFile); {
	case err != nil:
		return err
	case isRetiring:
		_ = atomicfile.WritePrivate(path, strconv.AppendUint(nil, response.GetRevision(), 10)) // a depot must be able to retire from a disk that fails
		return nil
	default:
		return os.RemoveAll(path)
	}
}

// repeatRetirements follows the depot's retirement, if any, until ctx ends. A value from newEpochs starts a check at once.
func (n *runningNode) repeatRetirements(ctx context.Context, newEpochs <-chan struct{}) {
	warnings := rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case <-ctx.Done():
			return
		case <-newEpochs:
		case <-time.After(retirementRetryInterval):
		}
		if err := n.repeatRetirement(ctx); err != nil && ctx.Err() == nil {
			warnings.Do(func() { n.logger.Warn("cannot check or repeat the retirement", "error", err) })
		}
	}
}

// repeatRetirement requests the retirement again if a restore or recovery has lost it. It forgets
// one that has ended, because an admin cancelled it or the node has a new disk.
func (n *runningNode) repeatRetirement(ctx context.Context) error {
	path := n.directory.resolvePath(retirementFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	revision, _ := strconv.ParseUint(string(content), 10, 64)
	retirement, err := n.directory.OpenRetirement(client.DefaultTimeout)
	if err != nil {
		return err
	}
	defer retirement.Close()
	response, err := retirement.service.GetRetirement(ctx, &pb.GetRetirementRequest{Revision: revision})
	switch {
	case err != nil:
		return err
	case response.GetIsDiscarded():
		return retirement.SetRetiring(ctx, true)
	case !response.GetRetiring():
		return os.RemoveAll(path)
	default:
		return nil
	}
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
	return fmt.Errorf("%w; ask an admin whether repair is waiting, or a lost file has replicas here", err)
}
