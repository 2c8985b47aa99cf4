package node

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// readinessTimeout is below the time for which an activation waits for a depot.
const readinessTimeout = 2 * time.Second

// epochRecord is the highest catalog epoch that a depot has heard of, or has promised. It outlasts the loss of every manager's disk.
type epochRecord struct {
	Version      int    `json:"version"`
	Epoch        uint64 `json:"epoch"`
	ActivationID string `json:"activation_id,omitempty"`
}

func (d Directory) loadEpoch() (uint64, error) {
	var record epochRecord
	err := d.loadRecord(epochFile, &record)
	return record.Epoch, err
}

func (d Directory) raiseEpoch(epoch uint64) (isNew bool, _ error) {
	if stored, err := d.loadEpoch(); err != nil || stored >= epoch {
		return false, err
	}
	return true, jsonfile.Write(d.resolvePath(epochFile), epochRecord{Version: formatVersion, Epoch: epoch})
}

// depotSetRecord tells a restore or recovery of the sites that are newer than its catalog.
type depotSetRecord struct {
	Version int          `json:"version"`
	Set     *pb.DepotSet `json:"set"`
}

func (d Directory) loadDepotSet() (*pb.DepotSet, error) {
	var record depotSetRecord
	err := d.loadRecord(depotSetFile, &record)
	return record.Set, err
}

// updateDepotSet ignores the set of a manager that lags.
func (d Directory) updateDepotSet(set *pb.DepotSet) error {
	stored, _ := d.loadDepotSet() // an unreadable one is replaced
	if set.GetRevision() < stored.GetRevision() || bytes.Equal(set.GetDigest(), stored.GetDigest()) {
		return nil
	}
	return d.saveRecord(depotSetFile, depotSetRecord{Version: formatVersion, Set: set})
}

// managerListService implements pbconnect.ManagerListServiceHandler for a depot.
type managerListService struct {
	directory     Directory
	announcements chan []string
	fence         *depot.EpochFence
	dialer        transport.Dialer
	promiseMutex  sync.Mutex
}

func (s *managerListService) AnnounceManagers(
	ctx context.Context, request *pb.AnnounceManagersRequest,
) (*pb.AnnounceManagersResponse, error) {
	select {
	case s.announcements <- request.GetAddresses():
		return &pb.AnnounceManagersResponse{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *managerListService) ListKnownManagers(
	ctx context.Context, request *pb.ListKnownManagersRequest,
) (*pb.ListKnownManagersResponse, error) {
	known, err := s.directory.loadPeers()
	epoch, epochErr := s.directory.loadEpoch()
	if err := errors.Join(err, epochErr); err != nil {
		return nil, err
	}
	response := &pb.ListKnownManagersResponse{Addresses: known.Managers, Epoch: epoch, LiveEpoch: s.fence.GetLiveEpoch()}
	if request.GetIncludeRevokedNames() {
		response.RevokedNames = known.Revoked
		if response.DepotSet, err = s.directory.loadDepotSet(); err != nil {
			return nil, err
		}
	}
	if request.GetCheckReadiness() {
		response.HasReadyManager = s.hasReadyManager(ctx, known.Managers)
	}
	// The managers that an activation has replaced must not serve again while their successor is down.
	if response.Promise, err = s.updatePromise(request.GetPromise(), epoch); response.GetPromise().GetEpoch() == epoch {
		response.LiveEpoch = max(response.GetLiveEpoch(), epoch)
	}
	return response, err
}

// updatePromise stores requested if its epoch is above every earlier one, and returns the promise that is stored.
func (s *managerListService) updatePromise(requested *pb.EpochPromise, heardEpoch uint64) (*pb.EpochPromise, error) {
	s.promiseMutex.Lock()
	defer s.promiseMutex.Unlock()
	var stored epochRecord
	err := s.directory.loadRecord(promiseFile, &stored)
	if err == nil && requested.GetEpoch() > max(stored.Epoch, heardEpoch) {
		stored = epochRecord{Version: formatVersion, Epoch: requested.GetEpoch(), ActivationID: requested.GetActivationId()}
		err = jsonfile.Write(s.directory.resolvePath(promiseFile), stored)
	}
	if err == nil && requested != nil { // also for a repeated request, whose first sync may have failed
		err = platform.SyncDirectory(string(s.directory))
	}
	if err == nil {
		s.fence.RecordPromise(stored.Epoch, requested != nil && requested.GetActivationId() == stored.ActivationID)
	}
	return &pb.EpochPromise{Epoch: stored.Epoch, ActivationId: stored.ActivationID}, err
}

func (s *managerListService) hasReadyManager(ctx context.Context, addresses []string) bool {
	client := s.dialer.NewClient(identity.RoleManager)
	defer client.CloseIdleConnections()
	isReady := func(ctx context.Context, address string) bool { return survey.IsReady(ctx, client, address) }
	return slices.Contains(survey.QueryEach(ctx, addresses, readinessTimeout, isReady), true)
}
