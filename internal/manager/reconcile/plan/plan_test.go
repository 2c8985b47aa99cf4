package plan

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// buildExtent parses replicas such as "a b:corrupt c:failed": each is a site, with an optional fault.
func buildExtent(replicas string, policy exnode.Policy) *Extent {
	extent := &Extent{File: catalog.Content{Policy: policy}, Conditions: Conditions{}}
	for index, text := range strings.Fields(replicas) {
		site, fault, _ := strings.Cut(text, ":")
		stored, state := catalog.Replica{Depot: catalog.DepotNumber(index + 1), State: exnode.StateVerified}, exnode.StateVerified
		switch fault {
		case "corrupt", "unknown":
			stored.State, state = exnode.ReplicaState(fault), exnode.ReplicaState(fault)
		case "awaited":
			extent.Conditions[stored.Depot], state = ConditionAwaited, exnode.StateUnreachable
		case "failed":
			extent.Conditions[stored.Depot], state = ConditionFailed, exnode.StateUnreachable
		case "draining":
			extent.Conditions[stored.Depot] = ConditionDraining
		}
		extent.Replicas = append(extent.Replicas, stored)
		extent.Resolved = append(extent.Resolved, exnode.Replica{Depot: exnode.Depot{Site: exnode.Site(site)}, State: state})
	}
	return extent
}

func describePlan(work Work) string {
	var steps []string
	if work.needsCopy() {
		steps = append(steps, fmt.Sprintf("copy %d %v at priority %d", work.MissingCount, work.MissingPins, work.Priority))
	}
	if len(work.Surplus) > 0 {
		steps = append(steps, fmt.Sprintf("remove %v", work.Surplus))
	}
	return strings.Join(steps, ", ")
}

func TestPlanExtent(t *testing.T) {
	three := exnode.Policy{MinReplicas: 3, TargetReplicas: 3}
	four := exnode.Policy{MinReplicas: 3, TargetReplicas: 4}
	pinned := exnode.Policy{MinReplicas: 3, TargetReplicas: 3, PinnedSites: []exnode.Site{"d"}}
	excluded := exnode.Policy{MinReplicas: 3, TargetReplicas: 3, ExcludedSites: []exnode.Site{"a"}}
	for _, test := range []struct {
		name, replicas string
		policy         exnode.Policy
		expected       string
	}{
		{"healthy", "a b c", three, ""},
		{"short outage", "a b c:awaited", three, ""},
		{"long outage", "a b c:failed", three, "copy 1 [] at priority 2"},
		{"last replica does not wait", "a b:awaited c:awaited", three, "copy 2 [] at priority 1"},
		{"lost extent keeps every replica", "a:corrupt b:failed c:failed", three, ""},
		{"repaired", "a b c:failed d", three, "remove [2]"},
		{"site returned", "a b c d", three, "remove [3]"},
		{"corrupt stays until k", "a b:corrupt c", three, "copy 1 [] at priority 2"},
		{"corrupt goes at k", "a b:corrupt c d", four, "copy 1 [] at priority 254, remove [1]"},
		{"unreadable is replaced", "a b:unknown c", three, "copy 1 [] at priority 2"},
		{"shared site is copied first", "a a b", three, "copy 1 [] at priority 2"},
		{"shared site is then trimmed", "a a b c", three, "remove [1]"},
		{"augment does not wait", "a b c:awaited", four, "copy 2 [] at priority 2"},
		{"trim waits for survivors", "a b c:awaited d:awaited", three, ""},
		{"missing pin", "a b c", pinned, "copy 0 [d] at priority 254"},
		{"pin is kept", "a b c d", pinned, "remove [2]"},
		{"awaited pin is kept", "a b c d:awaited", pinned, ""},
		{"excluded is copied first", "a b c", excluded, "copy 1 [] at priority 254"},
		{"excluded is then removed", "a b c d", excluded, "remove [0]"},
		{"draining is copied first", "a:draining b c", three, "copy 1 [] at priority 254"},
		{"draining within its site", "a:draining b c a", three, "remove [0]"},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.expected, describePlan(DecideWork(buildExtent(test.replicas, test.policy))))
		})
	}
}

func TestRemovalAlwaysLeavesKVerifiedSites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	chooseSite := func() exnode.Site { return exnode.Site(rune('a' + random.IntN(6))) }
	faults := []string{"", "", "", ":corrupt", ":unknown", ":awaited", ":failed", ":draining"}
	for range 20000 {
		policy := exnode.Policy{MinReplicas: 1 + random.IntN(3), PinnedSites: []exnode.Site{chooseSite()}, ExcludedSites: []exnode.Site{chooseSite()}}
		policy.TargetReplicas = policy.MinReplicas + random.IntN(3)
		var replicas []string
		for range random.IntN(9) {
			replicas = append(replicas, string(chooseSite())+faults[random.IntN(len(faults))])
		}
		extent := buildExtent(strings.Join(replicas, " "), policy)
		siteCount := len(exnode.AssessHealth(extent.Resolved, 0).Sites)

		work := DecideWork(extent)

		for _, index := range work.Surplus {
			extent.Resolved[index].State = exnode.StateAbsent
			expected := max(policy.MinReplicas, min(siteCount, policy.TargetReplicas))
			require.True(t, exnode.AssessHealth(extent.Resolved, 0).Satisfies(expected), "%v with %+v", replicas, policy)
		}
	}
}
