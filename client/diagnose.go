package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/base/clock"
	"github.com/suvela/depotfs/internal/base/platform"
	"github.com/suvela/depotfs/internal/base/version"
	"github.com/suvela/depotfs/internal/base/wait"
)

const (
	// minCertificateTimeLeft is far less than what automatic renewal leaves.
	minCertificateTimeLeft = 30 * 24 * time.Hour
	depotProbeTimeout      = 5 * time.Second
	damagePollInterval     = 500 * time.Millisecond
	maxConcurrentProbes    = 256
)

// Diagnosis is the result of [Client.Diagnose].
type Diagnosis struct {
	// Completed lists the checks that were carried out in full. The others lacked an answer from the managers.
	Completed []Check
	Problems  []Problem
}

// ListChecks returns every check, in the order of a report.
func ListChecks() []Check {
	return []Check{CheckLogin, CheckClock, CheckDescriptors, CheckManagers, CheckLeases, CheckNetwork, CheckDepots, CheckFiles, CheckRoom, CheckVersions}
}

// Diagnose checks this host and the cluster, and changes nothing. A failure to reach the cluster is one of its Problems.
func (c *Client) Diagnose(ctx context.Context) Diagnosis {
	var problems problemList
	if expiry := c.dialer.Credentials.Certificate().Leaf.NotAfter; expiry.Sub(clock.Wall()) < minCertificateTimeLeft {
		problems.addProblem(CheckLogin, `Run "depotfs login", without a token, to renew it.`, "the certificate expires on %s", expiry.Format(time.DateOnly))
	}
	group, err := c.GetManagerGroup(ctx)
	var depots []DepotStatus
	var status ClusterStatus
	if err == nil {
		problems = slices.Concat(problems, group.listClockProblems(), group.ListProblems())
	}
	if group.HasLeader {
		if depots, err = c.ListDepots(ctx); err == nil {
			status, err = c.waitForDamageCount(ctx)
		}
	}
	problems = append(problems, listDescriptorProblems(platform.GetDescriptorLimit(), group.Managers, len(depots))...)
	switch {
	case errors.Is(err, ErrPermission):
		problems.addProblem(CheckLogin, `Ask an admin for a token, and run "depotfs login TOKEN".`, "the managers refuse this certificate: %v", err)
	case err != nil:
		problems.addProblem(CheckManagers, "Check this host's network and clock, and that the managers are running.", "%v", err)
	}
	if err != nil {
		return Diagnosis{Problems: problems}
	}
	if !group.HasLeader {
		return Diagnosis{Completed: []Check{CheckLogin, CheckClock, CheckDescriptors, CheckManagers, CheckLeases}, Problems: problems}
	}
	return Diagnosis{Completed: ListChecks(), Problems: slices.Concat(problems,
		group.listSiteCountProblems(status.DefaultReplicas), c.probeDepots(ctx, depots), listDepotProblems(depots),
		status.ListProblems(), listVersionProblems(collectVersions(group, depots)))}
}

// GetCountedStatus is GetStatus, but waits up to the timeout for a count that is partial and has found no damage yet.
func (c *Client) GetCountedStatus(ctx context.Context) (ClusterStatus, error) {
	status, err := c.GetStatus(ctx)
	if err == nil && status.DamageIsPartial && status.UnderReplicatedExtents == 0 {
		return c.waitForDamageCount(ctx)
	}
	return status, err
}

// waitForDamageCount returns a status whose count of the damage began after the call. After the timeout, it returns one with DamageIsPartial.
func (c *Client) waitForDamageCount(ctx context.Context) (ClusterStatus, error) {
	for start := time.Now(); ; {
		status, err := c.GetStatus(ctx)
		status.DamageIsPartial = status.DamageIsPartial || status.DamageAge > time.Since(start)
		if err != nil || !status.DamageIsPartial || time.Since(start) >= c.config.Timeout {
			return status, err
		}
		if err := wait.Sleep(ctx, damagePollInterval); err != nil {
			return status, err
		}
	}
}

func (g ManagerGroup) listSiteCountProblems(requiredCount int) (problems problemList) {
	sites := map[exnode.Site]bool{}
	for _, manager := range g.Managers {
		if manager.State == ManagerReady {
			sites[manager.Site] = true
		}
	}
	if len(sites) < requiredCount {
		problems.addProblem(CheckManagers, "Start or add managers at other sites.", "uploads need a ready manager at %d sites, and find one at %d", requiredCount, len(sites))
	}
	return problems
}

func collectVersions(group ManagerGroup, depots []DepotStatus) map[string]string {
	versions := map[string]string{"this program": version.Get()}
	for _, manager := range group.Managers {
		if manager.State != ManagerUnreachable {
			versions[manager.Name] = manager.Version
		}
	}
	for _, depot := range depots {
		if depot.Online {
			versions[depot.Name] = depot.Version
		}
	}
	return versions
}

// probeDepots returns a problem for each site with online depots that do not answer this host.
func (c *Client) probeDepots(ctx context.Context, depots []DepotStatus) (problems problemList) {
	errs := make([]error, len(depots))
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for index, depot := range depots {
		if depot.Online {
			probes.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, depotProbeTimeout)
				defer cancel()
				_, errs[index] = c.depots.GetStatus(ctx, depot.Depot)
				return nil
			})
		}
	}
	_ = probes.Wait() // the errors are in errs
	unreachableNames, causes := map[exnode.Site][]string{}, map[exnode.Site]error{}
	for index, depot := range depots {
		if errs[index] != nil {
			unreachableNames[depot.Site], causes[depot.Site] = append(unreachableNames[depot.Site], depot.Name), errs[index]
		}
	}
	for _, site := range slices.Sorted(maps.Keys(causes)) {
		problems.addProblem(CheckNetwork, fmt.Sprintf("Let this host's connections through its own firewall and that of %s.", site),
			"this host cannot connect to %s at %s: %v", formatNames(unreachableNames[site]), site, classifyError(causes[site]))
	}
	return problems
}
