package reconcile

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog"
)

// buildExtent parses replicas such as "a b:corrupt c:failed": each is a site, with an optional fault.
func buildExtent(replicas string, policy exnode.Policy) *extentState {
	extent := &extentState{content: catalog.Content{Policy: policy}, conditions: depotConditions{}}
	for index, text := range strings.Fields(replicas) {
		site, fault, _ := strings.Cut(text, ":")
		stored, state := catalog.Replica{Depot: catalog.DepotNumber(index + 1), State: exnode.StateVerified}, exnode.StateVerified
		switch fault {
		case "corrupt", "unknown":
			stored.State, state = exnode.ReplicaState(fault), exnode.ReplicaState(fault)
		case "awaited":
			extent.conditions[stored.Depot], state = conditionAwaited, exnode.StateUnreachable
		case "failed":
			extent.conditions[stored.Depot], state = conditionFailed, exnode.StateUnreachable
		case "draining":
			extent.conditions[stored.Depot] = conditionDraining
		}
		extent.Replicas = append(extent.Replicas, stored)
		extent.resolved = append(extent.resolved, exnode.Replica{Depot: exnode.Depot{Site: exnode.Site(site)}, State: state})
	}
	return extent
}

func describePlan(work plan) string {
	var steps []string
	if work.needsCopy() {
		steps = append(steps, fmt.Sprintf("copy %d %v at priority %d", work.missingCount, work.missingPins, work.priority))
	}
	if len(work.surplus) > 0 {
		steps = append(steps, fmt.Sprintf("remove %v", work.surplus))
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
			require.Equal(t, test.expected, describePlan(planExtent(buildExtent(test.replicas, test.policy))))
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
		siteCount := len(exnode.AssessHealth(extent.resolved, 0).Sites)

		work := planExtent(extent)

		for _, index := range work.surplus {
			extent.resolved[index].State = exnode.StateAbsent
			expected := max(policy.MinReplicas, min(siteCount, policy.TargetReplicas))
			require.True(t, exnode.AssessHealth(extent.resolved, 0).Satisfies(expected), "%v with %+v", replicas, policy)
		}
	}
}

func TestOutageIsWaitedOutForPartOfTheWindowAndTheLease(t *testing.T) {
	settings := catalog.DefaultSettings
	require.Equal(t, conditionAwaited, classifyOutage(29*time.Minute, 48*time.Hour, settings))
	require.Equal(t, conditionFailed, classifyOutage(30*time.Minute, 48*time.Hour, settings))
	require.Equal(t, conditionFailed, classifyOutage(20*time.Minute, 40*time.Minute, settings))
	require.Equal(t, conditionAwaited, classifyOutage(9*time.Minute, -1, settings))
}
