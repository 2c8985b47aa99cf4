package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
	"github.com/suvela/depotfs/internal/rpc/survey"
)

func TestManagerWithAnUnconfirmedCatalogIsNotReady(t *testing.T) {
	manager := ManagerStatus{Name: "m1"}
	manager.applyReply(survey.Reply{Status: &pb.GetGroupStatusResponse{Leader: "m1", Health: &pb.ManagerHealth{IsDigestUnconfirmed: true}}})
	require.Equal(t, ManagerRecovering, manager.State)
	require.Equal(t, RoleLeader, manager.Role)
	problems := ManagerGroup{Managers: []ManagerStatus{manager}, HasLeader: true}.ListProblems()
	require.Len(t, problems, 1)
	require.Contains(t, problems[0].Remedy, "manager recover --force")
}

func TestManagerThatServesNoRequestIsNotReady(t *testing.T) {
	var group ManagerGroup
	for _, health := range []*pb.ManagerHealth{{}, {IsCatalogUnusable: true}, {ActivationWait: "depots"}} {
		var manager ManagerStatus
		manager.applyReply(survey.Reply{Status: &pb.GetGroupStatusResponse{Leader: "unreachable", Health: health}})
		group.addManager(manager)
	}
	group.markLeaderless()
	for index, expected := range []ManagerState{ManagerLeaderless, ManagerRecovering, ManagerStaged} {
		require.Equal(t, expected, group.Managers[index].State)
	}
}

func TestManagersWithoutACatalogAreALeaseProblem(t *testing.T) {
	for appliedIndex, isExpected := range []bool{true, false} {
		group := ManagerGroup{Managers: []ManagerStatus{{State: ManagerRecovering, AppliedIndex: uint64(appliedIndex)}, {State: ManagerUnreachable}}}
		require.Equal(t, isExpected, slices.ContainsFunc(group.ListProblems(), func(problem Problem) bool { return problem.Check == CheckLeases }))
	}
}
