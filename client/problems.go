package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/semver"

	"github.com/suvela/depotfs/internal/base/units"
)

const (
	// minDescriptorLimit lets one transfer fill a long, lossy path, and a manager serve a small cluster.
	minDescriptorLimit = 4096
	// managerDescriptorsPerDepot leaves most of a manager's connections to clients.
	managerDescriptorsPerDepot = 8
	// maxClockOffset is far more than any network's delay, and small enough for new certificates to be valid.
	maxClockOffset = time.Minute
	maxListedNames = 5
)

// Check is the subject of a Problem.
type Check string

// The checks of [Client.Diagnose].
const (
	CheckLogin       Check = "login"
	CheckClock       Check = "clock"
	CheckDescriptors Check = "descriptors"
	CheckManagers    Check = "managers"
	CheckLeases      Check = "leases"
	CheckNetwork     Check = "network"
	CheckDepots      Check = "depots"
	CheckFiles       Check = "files"
	CheckRoom        Check = "room"
	CheckVersions    Check = "versions"
)

// Problem is something that is wrong with this host or with the cluster, in words for people.
type Problem struct {
	Check       Check  `json:"check"`
	Description string `json:"description"`
	Remedy      string `json:"remedy"`
}

type problemList []Problem

func (l *problemList) addProblem(check Check, remedy, format string, values ...any) {
	*l = append(*l, Problem{Check: check, Description: fmt.Sprintf(format, values...), Remedy: remedy})
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return strings.Join(names, ", ")
}

// ListProblems returns what is wrong with the managers, their connections to the depots, and the renewal of leases.
func (g ManagerGroup) ListProblems() []Problem {
	var problems problemList
	if !g.HasLeader {
		problems.addProblem(CheckManagers, `Start the other managers. If most are lost for good, see "depotfs manager recover --help".`,
			"the managers have no leader, so the catalog is unavailable and nothing is repaired")
	}
	for _, manager := range g.Managers {
		manager.addProblems(&problems, g.HasLeader)
	}
	if index := slices.IndexFunc(g.Managers, func(manager ManagerStatus) bool { return manager.Role == RoleLeader }); index >= 0 && g.Managers[index].silentDepots != "" {
		problems.addProblem(CheckDepots, `Find the silent depots with "depotfs depots".`, "%s", g.Managers[index].silentDepots)
	}
	if !g.HasLeader && !slices.ContainsFunc(g.Managers, func(manager ManagerStatus) bool { return manager.AppliedIndex > 0 }) {
		problems.addProblem(CheckLeases, `Before the leases end, start a manager that has its data, or see "depotfs catalog restore --help".`,
			"no manager that answers has a copy of the catalog, so none renews any lease")
	}
	if renewal := g.Renewal; renewal.RenewedDepots < renewal.LeasedDepots {
		problems.addProblem(CheckLeases, `Find them with "depotfs depots", and let a manager reach them before their leases end.`,
			"no manager that answers is renewing the leases on %d of %d depots", renewal.LeasedDepots-renewal.RenewedDepots, renewal.LeasedDepots)
	}
	return problems
}

func (m ManagerStatus) addProblems(problems *problemList, hasLeader bool) {
	switch {
	case m.State == ManagerUnreachable:
		problems.addProblem(CheckManagers, fmt.Sprintf(`Start it, or open its port. If it is gone for good, add another manager, and then run "depotfs manager remove %s".`, m.Name),
			"%s at %s (%s) does not answer", m.Name, m.Site, m.Address)
	case m.State == ManagerRenewingOnly:
		problems.addProblem(CheckManagers, "Free space on its disk, or repair the disk. The manager then rejoins by itself.",
			"%s only renews leases, because %s", m.Name, m.StorageFault)
	case m.State == ManagerStaged:
		problems.addProblem(CheckManagers,
			"Start or upgrade the depots, or let it reach them. If most sites are lost for good, repeat the command with --force.",
			"the restore or recovery at %s waits for %s", m.Name, m.activationWait)
	case m.isDigestUnconfirmed && hasLeader:
		problems.addProblem(CheckManagers, `Wait a minute. If all voters are up and this lasts, stop a manager whose copy is intact, and run "depotfs manager recover --force" there.`,
			"the upgraded catalog of %s has not matched those of a majority of the voters", m.Name)
	case m.State != ManagerReady && hasLeader:
		problems.addProblem(CheckManagers, "Wait for it to catch up. If it does not, check its disk space and its connections to the others.",
			"%s is %s", m.Name, m.State)
	case m.DiskFreeBytes < m.DiskReserveBytes:
		problems.addProblem(CheckManagers, "Free space on its disk, or move its data directory to a larger one.",
			"%s has %v of disk space left, and needs %v for the catalog to grow", m.Name, units.Size(m.DiskFreeBytes), units.Size(m.DiskReserveBytes))
	}
	if len(m.OutboundBlockedSites) > 0 {
		problems.addProblem(CheckNetwork, "Let its connections through the firewalls of both sites.",
			"%s cannot connect to the depots at %s", m.Name, formatNames(m.OutboundBlockedSites))
	}
	if len(m.InboundBlockedSites) > 0 {
		problems.addProblem(CheckNetwork, fmt.Sprintf("Let connections to %s through the firewalls of both sites.", m.Address),
			"the depots at %s cannot connect to %s", formatNames(m.InboundBlockedSites), m.Name)
	}
}

// listClockProblems names this host if its clock differs from those of most managers.
func (g ManagerGroup) listClockProblems() (problems problemList) {
	const remedy = "Synchronize that clock with NTP. Leases do not depend on it, but certificates do."
	describeOffset := func(offset time.Duration) string {
		return fmt.Sprintf("%v %s", offset.Abs().Round(time.Second), map[bool]string{true: "ahead", false: "behind"}[offset > 0])
	}
	reporting := slices.DeleteFunc(slices.Clone(g.Managers), func(manager ManagerStatus) bool { return manager.Version == "" })
	if len(reporting) == 0 {
		return nil
	}
	slices.SortFunc(reporting, func(a, b ManagerStatus) int { return cmp.Compare(a.ClockOffset.Abs(), b.ClockOffset.Abs()) })
	typicalOffset := reporting[(len(reporting)-1)/2].ClockOffset
	if typicalOffset.Abs() > maxClockOffset {
		problems.addProblem(CheckClock, remedy, "this host's clock is %s", describeOffset(-typicalOffset))
	}
	for _, manager := range reporting {
		if offset := manager.ClockOffset - typicalOffset; offset.Abs() > maxClockOffset {
			problems.addProblem(CheckClock, remedy, "the clock of %s is %s", manager.Name, describeOffset(offset))
		}
	}
	return problems
}

func listDescriptorProblems(ownLimit int, managers []ManagerStatus, depotCount int) (problems problemList) {
	if ownLimit < minDescriptorLimit {
		problems.addProblem(CheckDescriptors, fmt.Sprintf(`Raise the hard limit ("ulimit -Hn") to %d or more.`, minDescriptorLimit),
			"this process may open only %d files and connections, which slows transfers", ownLimit)
	}
	required := int64(max(minDescriptorLimit, managerDescriptorsPerDepot*depotCount))
	for _, manager := range managers {
		if manager.Version != "" && manager.DescriptorLimit < required {
			problems.addProblem(CheckDescriptors, fmt.Sprintf("Raise its hard limit (LimitNOFILE in systemd) to %d or more.", required),
				"%s may open only %d files and connections, so it refuses clients early", manager.Name, manager.DescriptorLimit)
		}
	}
	return problems
}

func listDepotProblems(depots []DepotStatus) (problems problemList) {
	var offlineNames, replacedNames []string
	isNodeRunning := map[string]bool{} // a node with a new disk has a new depot ID
	for _, depot := range depots {
		isNodeRunning[depot.Name] = isNodeRunning[depot.Name] || depot.GetState() != DepotOffline
	}
	for _, depot := range depots {
		switch state := depot.GetState(); {
		case depot.Draining, depot.Revoked:
		case state == DepotUnusable:
			cause, remedy, _ := strings.Cut(depot.Problem, "; ")
			problems.addProblem(CheckDepots, "On its host, "+cmp.Or(remedy, "read its log")+".", "%s at %s is unusable: %s", depot.Name, depot.Site, cause)
		case state == DepotOffline && isNodeRunning[depot.Name]:
			replacedNames = append(replacedNames, depot.Name)
		case state == DepotOffline:
			offlineNames = append(offlineNames, depot.Name)
		}
	}
	slices.Sort(offlineNames)
	if len(offlineNames) > 0 {
		problems.addProblem(CheckDepots, `Start each one, and let it connect to the managers. For one that is gone for good, run "depotfs node revoke NAME".`,
			"offline: %s", formatNames(slices.Compact(offlineNames)))
	}
	slices.Sort(replacedNames)
	if len(replacedNames) > 0 {
		problems.addProblem(CheckDepots, "If the disk was replaced, wait until repair has replaced its replicas. Otherwise restart the node on its former disk before the leases end.",
			"running on another disk than before: %s", formatNames(slices.Compact(replacedNames)))
	}
	return problems
}

// ListProblems returns what is wrong with the files, and with the room for uploads and repair.
func (s ClusterStatus) ListProblems() []Problem {
	var problems problemList
	if s.LostExtents > 0 {
		problems.addProblem(CheckFiles, `If their depots are offline, bring them back before the leases end. Otherwise save the files again, or remove them; while those depots are offline, also run "depotfs trash empty" on their paths. "depotfs status" names the files.`,
			"extents with no reachable replica: %d", s.LostExtents)
	}
	if count := s.UnderReplicatedExtents - s.LostExtents; count > 0 {
		problems.addProblem(CheckFiles, `Repair restores them by itself. If it is waiting, "depotfs status" says why.`,
			"extents at risk, which are intact but at fewer than k sites: %d", count)
	}
	if s.DamageIsPartial {
		problems.addProblem(CheckFiles, "Run this check again, with a longer --timeout.", "the extents at risk are still being counted")
	}
	if s.Repair.RoomShortage != "" {
		problems.addProblem(CheckRoom, "Add depots, or remove files.", "%s", s.Repair.RoomShortage)
	}
	if s.Repair.UploadRefusal != "" {
		problems.addProblem(CheckRoom, "Add what is lacking, or remove files.", "uploads are refused: %s", s.Repair.UploadRefusal)
	}
	if s.Held {
		problems.addProblem(CheckRoom, `Check "depotfs catalog inventory", then run "depotfs catalog release".`,
			"the catalog was restored or recovered, and frees no space")
	}
	if s.HasUnconfirmedModes {
		problems.addProblem(CheckFiles, `Have each user repeat their latest chmod and chown commands, and run "depotfs catalog confirm-modes". An admin may add --all.`,
			"the catalog was restored or recovered, and the entries of some users still admit nobody else")
	}
	return problems
}

// listVersionProblems takes the version of each running program by name. It is empty for a release that reports none.
func listVersionProblems(versions map[string]string) (problems problemList) {
	var newest string
	for _, version := range versions {
		if newest == "" || semver.Compare(version, newest) > 0 {
			newest = version
		}
	}
	var oldNames []string
	for name, version := range versions {
		if version == "" || (semver.IsValid(version) && semver.Compare(version, newest) < 0) {
			oldNames = append(oldNames, name)
		}
	}
	slices.Sort(oldNames)
	if len(oldNames) > 0 {
		problems.addProblem(CheckVersions, "Upgrade them, in the order that the changelog gives.", "older than %s: %s", newest, formatNames(oldNames))
	}
	return problems
}
