package node

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/suvela/depotfs/internal/base/jsonfile"
	"github.com/suvela/depotfs/internal/depot"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// epochRecord is the highest catalog epoch that a depot has heard of. It outlasts the loss of every manager's disk.
type epochRecord struct {
	Version int    `json:"version"`
	Epoch   uint64 `json:"epoch"`
}

func (d Directory) loadEpoch() (uint64, error) {
	var record epochRecord
	err := jsonfile.ReadVersioned(d.resolvePath(epochFile), formatVersion, &record)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return record.Epoch, err
}

func (d Directory) raiseEpoch(epoch uint64) (isNew bool, _ error) {
	if stored, err := d.loadEpoch(); err != nil || stored >= epoch {
		return false, err
	}
	return true, jsonfile.Write(d.resolvePath(epochFile), epochRecord{Version: formatVersion, Epoch: epoch})
}

// managerListService implements pbconnect.ManagerListServiceHandler for a depot.
type managerListService struct {
	directory     Directory
	announcements chan []string
	fence         *depot.EpochFence
}

func (s managerListService) AnnounceManagers(ctx context.Context, request *pb.AnnounceManagersRequest) (*pb.AnnounceManagersResponse, error) {
	select {
	case s.announcements <- request.GetAddresses():
		return &pb.AnnounceManagersResponse{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s managerListService) ListKnownManagers(_ context.Context, request *pb.ListKnownManagersRequest) (*pb.ListKnownManagersResponse, error) {
	known, err := s.directory.loadPeers()
	epoch, epochErr := s.directory.loadEpoch()
	response := &pb.ListKnownManagersResponse{Addresses: known.Managers, Epoch: epoch, LiveEpoch: s.fence.GetLiveEpoch()}
	if request.GetIncludeRevokedNames() {
		response.RevokedNames = known.Revoked
	}
	for _, name := range known.Revoked {
		if device, isOfUser := strings.CutPrefix(name, request.GetUserName()+"/"); isOfUser {
			response.RevokedDevices = append(response.RevokedDevices, device)
		}
	}
	return response, errors.Join(err, epochErr)
}
