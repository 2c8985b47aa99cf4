package nemesis

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/node/localcluster"
	"github.com/suvela/depotfs/internal/rpc/identity"
	"github.com/suvela/depotfs/test/fault/layout"
)

func newTestPlanner(seed uint64) *Planner {
	random := rand.New(rand.NewPCG(seed, 0))
	l := layout.Draw(random)
	nodesBySite := make([][]localcluster.Node, len(l.Sites))
	for index := range nodesBySite {
		site := localcluster.FormatSiteName(index)
		nodesBySite[index] = []localcluster.Node{{Name: fmt.Sprint("depot-", index), Role: identity.RoleDepot, Site: site}}
		if index < l.ManagerCount {
			nodesBySite[index] = append(nodesBySite[index], localcluster.Node{Name: fmt.Sprint("manager-", index), Role: identity.RoleManager, Site: site})
		}
	}
	return NewPlanner(random, l, nodesBySite, l.ComputeDataBytes())
}

func TestRoundsStayWithinThePromisesAndUseEveryKind(t *testing.T) {
	drawnKinds := map[Kind]bool{}
	for seed := range uint64(200) {
		planner := newTestPlanner(seed)
		for range 10 {
			liveNodes := planner.ListNodes()
			round := planner.PlanRound(planner.ListManagers()[0].Name)
			failedSites := map[exnode.Site]bool{}
			for _, step := range slices.Concat(round.Lasting, slices.Concat(round.Tracks...)) {
				require.Subset(t, liveNodes, step.Nodes)
				for _, node := range step.Nodes {
					drawnKinds[step.Kind], failedSites[node.Site] = true, true
				}
			}
			require.Len(t, failedSites, layout.MinReplicas-1)
			require.GreaterOrEqual(t, min(len(planner.ListManagers()), len(planner.listLiveSites())), layout.MinReplicas)
			require.True(t, planner.canRepairWithout())
		}
	}
	require.Subset(t, slices.Collect(maps.Keys(drawnKinds)), slices.Concat(siteKinds, managerKinds, destructiveKinds))
}
