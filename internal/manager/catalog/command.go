package catalog

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/core"
	"github.com/suvela/depotfs/internal/manager/catalog/privacy"
	"github.com/suvela/depotfs/internal/manager/catalog/replication"
	"github.com/suvela/depotfs/internal/manager/consensus"
	"github.com/suvela/depotfs/internal/rpc/pb"
)

// errUnknownCommand refuses the request of a newer client, and stops a manager that is older than the
// proposer. Skipping a command, or a condition in it, would make that manager's catalog diverge.
var errUnknownCommand = errors.New("the command has an operation or field that this manager's release does not know; upgrade the manager")

// decodeCommand returns errUnknownCommand if the output of proto.Marshal has an unknown field at any depth.
func decodeCommand(encoded []byte) (*pb.Command, error) {
	command := &pb.Command{}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, command); err != nil {
		return nil, fmt.Errorf("decode command: %w", err)
	}
	if proto.Size(command) != len(encoded) {
		return nil, errUnknownCommand
	}
	return command, nil
}

// Decode implements [consensus.StateMachine]. It leaves an invalid command to Apply, which reports the error.
func (*Store) Decode(encoded []byte) any {
	command, _ := decodeCommand(encoded)
	return command
}

func getEntryCommand(entry consensus.Entry) (*pb.Command, error) {
	if command, _ := entry.Decoded.(*pb.Command); command != nil {
		return command, nil
	}
	return decodeCommand(entry.Command)
}

// checkRequestPaths rejects a command that names a staging directory or an entry in one. Only SaveFiles may, for its own upload's.
func (t *transaction) checkRequestPaths(c *pb.Command) error {
	paths := [][]byte{
		c.GetMakeDirectory().GetPath(), c.GetMove().GetSource(), c.GetMove().GetDestination(), c.GetRemove().GetPath(), c.GetChangeAccess().GetPath(),
		c.GetRestoreTrash().GetPath(), c.GetRestoreTrash().GetDestination(), c.GetEmptyTrash().GetPath(), c.GetOpenUpload().GetRequest().GetRoot(),
		c.GetAbortUploads().GetPath(), c.GetStartTask().GetPath(), c.GetAddRule().GetScope().GetPath(), c.GetConcatenate().GetRequest().GetDestination(),
	}
	for _, source := range c.GetConcatenate().GetRequest().GetSources() {
		paths = append(paths, source.GetPath())
	}
	for _, path := range paths {
		if exnode.IsStagedPath(string(path)) && !t.PredatesFormat(6) {
			return privacy.NewReservedPathError(string(path))
		}
	}
	return nil
}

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
