package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func listDescriptions(problems []Problem) (descriptions []string) {
	for _, problem := range problems {
		descriptions = append(descriptions, problem.Description)
	}
	return descriptions
}

func TestWrongClockIsChargedToTheHostThatDiffersFromMost(t *testing.T) {
	describeOffsets := func(offsets ...time.Duration) []string {
		group := ManagerGroup{Managers: []ManagerStatus{{Name: "unreachable"}}}
		for index, offset := range offsets {
			group.Managers = append(group.Managers, ManagerStatus{Name: string(rune('a' + index)), Version: "v1.0.0", ClockOffset: offset})
		}
		return listDescriptions(group.listClockProblems())
	}
	require.Empty(t, describeOffsets())
	require.Empty(t, describeOffsets(time.Second, -time.Second, 0))
	require.Equal(t, []string{"the clock of b is 1h0m0s behind"}, describeOffsets(0, -time.Hour, 0))
	require.Equal(t, []string{"this host's clock is 1h0m0s ahead"}, describeOffsets(-time.Hour, -time.Hour, -time.Hour))
}

func TestOldVersionsAreNamed(t *testing.T) {
	require.Empty(t, listVersionProblems(map[string]string{"a": "(devel)", "b": "(devel)"}))
	require.Equal(t, []string{"older than (devel): b"}, listDescriptions(listVersionProblems(map[string]string{"a": "(devel)", "b": ""})))
	versions := map[string]string{"a": "v1.10.0", "b": "v1.9.0", "c": "", "d": "(devel)", "e": "v1.10.0"}
	require.Equal(t, []string{"older than v1.10.0: b, c"}, listDescriptions(listVersionProblems(versions)))
}

func TestDescriptorLimitOfAManagerDependsOnTheDepotCount(t *testing.T) {
	managers := []ManagerStatus{{Name: "a", Version: "v1.0.0", DescriptorLimit: 4096}, {Name: "unreachable"}}
	require.Empty(t, listDescriptorProblems(4096, managers, 512))
	require.Len(t, listDescriptorProblems(1024, managers, 600), 2)
}

func TestRunningNodeWithANewDiskIsNotOffline(t *testing.T) {
	problems := listDepotProblems([]DepotStatus{{Name: "a"}, {Name: "a", Online: true}, {Name: "b"}, {Name: "b"}, {Name: "c", Online: true}})

	require.Equal(t, []string{"offline: b", "running on another disk than before: a"}, listDescriptions(problems))
	require.NotContains(t, problems[1].Remedy, "revoke")
}

func TestRevokedDepotIsNotReportedAsOffline(t *testing.T) {
	require.Equal(t, []string{"offline: b"}, listDescriptions(listDepotProblems([]DepotStatus{{Name: "a", Revoked: true}, {Name: "b"}})))
}

func TestManagerProblems(t *testing.T) {
	for expected, manager := range map[string]ManagerStatus{
		"a is recovering": {State: ManagerRecovering},
		"a only renews leases, because its disk is full":                              {State: ManagerRenewingOnly, StorageFault: "its disk is full"},
		"a has 1.0 MiB of disk space left, and needs 2.0 MiB for the catalog to grow": {State: ManagerReady, DiskFreeBytes: 1 << 20, DiskReserveBytes: 2 << 20},
		"a cannot connect to the depots at x, y":                                      {State: ManagerReady, OutboundBlockedSites: []string{"x", "y"}},
		"the depots at 1, 2, 3, 4, 5 and 2 more cannot connect to a":                  {State: ManagerReady, InboundBlockedSites: []string{"1", "2", "3", "4", "5", "6", "7"}},
	} {
		manager.Name = "a"
		require.Equal(t, []string{expected}, listDescriptions(ManagerGroup{Managers: []ManagerStatus{manager}, HasLeader: true}.ListProblems()))
	}
	stalled := ManagerGroup{HasLeader: true, Renewal: RenewalStatus{LeasedDepots: 5, RenewedDepots: 3}}
	require.Equal(t, []string{"no manager that answers is renewing the leases on 2 of 5 depots"}, listDescriptions(stalled.ListProblems()))
}
