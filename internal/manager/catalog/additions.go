package catalog

import (
	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pbconv"
)

// ReplicaAddition is what one user's augments added to a content's policy. The
// user is charged for the replicas, and may remove them without write permission.
type ReplicaAddition struct {
	User        string
	Replicas    int
	PinnedSites []exnode.Site
}

func encodeAdditions(additions []ReplicaAddition) (messages []*pb.ReplicaAddition) {
	for _, addition := range additions {
		messages = append(messages,
			&pb.ReplicaAddition{User: addition.User, Replicas: uint32(addition.Replicas), PinnedSites: pbconv.ConvertStrings[string](addition.PinnedSites)})
	}
	return messages
}

func decodeAdditions(messages []*pb.ReplicaAddition) (additions []ReplicaAddition) {
	for _, message := range messages {
		additions = append(additions, ReplicaAddition{message.GetUser(), int(message.GetReplicas()), pbconv.ConvertStrings[exnode.Site](message.GetPinnedSites())})
	}
	return additions
}
