package catalog

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// ListProposedReplicas returns the depot and key of each replica that a log
// entry may list when it is applied. It omits those that are sure to be rejected
// as malformed. Every command that lists a new allocation must be handled here.
func ListProposedReplicas(entry consensus.Entry) ([]replication.Replica, error) {
	command := &pb.Command{}
	if err := proto.Unmarshal(entry.Command, command); err != nil {
		return nil, fmt.Errorf("decode log entry %d: %w", entry.Index, err)
	}
	var replicas []replication.Replica
	for _, update := range command.GetSaveFiles().GetFiles() {
		extents, _ := replication.DecodeStoredExtents(update, command.GetSaveFiles().GetToken().GetGeneration())
		for _, extent := range extents {
			replicas = append(replicas, extent.Replicas...)
		}
	}
	for _, addition := range command.GetAddReplicas().GetAdditions() {
		if manageKey, err := exnode.ParseBytes[exnode.ManageKey](addition.GetReplica().GetManageKey()); err == nil {
			replicas = append(replicas, replication.Replica{Depot: core.DepotNumber(addition.GetReplica().GetDepotNumber()), Key: manageKey})
		}
	}
	return replicas, nil
}
