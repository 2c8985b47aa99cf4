package manager

import (
	"context"
	"net/http"
	"time"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/pb/pbconnect"
	"github.com/suvela/depotfs/internal/rpc/transport"
)

// projectionTimeout keeps status fast while the leader is unreachable.
const projectionTimeout = 2 * time.Second

// queryProjectedMiss asks the leader, which alone knows the rates of repair. It returns nil if no leader answers.
func (m *manager) queryProjectedMiss(ctx context.Context, client *http.Client) *pb.GetProjectedMissResponse {
	ctx, cancel := context.WithTimeout(ctx, projectionTimeout)
	defer cancel()
	var leader pbconnect.RepairServiceHandler = &m.lateRepair
	leaderName := m.node.Status().Leader
	for _, member := range m.node.Members() {
		if member.Name == leaderName && !m.catalog.IsLeader() {
			leader = pbconnect.NewRepairServiceClient(client, "https://"+member.Address, transport.WithoutCompression())
		}
	}
	missed, _ := leader.GetProjectedMiss(ctx, &pb.GetProjectedMissRequest{}) // the rest of the status is still of use
	return missed
}
