package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

func TestReplicasThatAnUploadSentToRuleSitesAreAmongK(t *testing.T) {
	for name, test := range map[string]struct {
		ruleSites      []exnode.Site
		depotsByExtent [][]uint32
		expectedTarget int
	}{
		"one site":                  {[]exnode.Site{"site-02"}, [][]uint32{{1, 2, 3}, {1, 3, 4}}, 3},
		"a site that got nothing":   {[]exnode.Site{"site-04"}, [][]uint32{{1, 2, 3}}, 4},
		"k sites with the writer's": {[]exnode.Site{"site-01", "site-02", "site-03"}, [][]uint32{{1, 2, 3}}, 3},
		"k other sites":             {[]exnode.Site{"site-02", "site-03", "site-04"}, [][]uint32{{1, 2, 3}, {1, 3, 4}}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			alice := startSession(t)
			bob := alice.switchUser("bob")
			var ruleIDs []uint64
			for _, site := range test.ruleSites {
				ruleIDs = append(ruleIDs, bob.addRule(newRuleRequest("/runs", string(site))))
			}
			bob.finishRuleScans()
			update := catalogtest.NewFile("/runs/file", len(test.depotsByExtent))
			for index, depots := range test.depotsByExtent {
				update.Extents[index] = catalogtest.NewExtent(index, depots...)
			}
			command := alice.NewSaveCommand(alice.ctx, alice.token, update)
			command.Space = alice.NewSpace(ampleSiteBytes)
			alice.MustPropose(alice.ctx, command)
			alice.requirePlacement("/runs/file", test.expectedTarget, test.ruleSites...)
			require.EqualValues(t, len(test.ruleSites)*len(test.depotsByExtent)*catalogtest.ExtentLength, bob.getUsage("bob"))

			for _, id := range ruleIDs {
				require.NoError(t, bob.removeRule(id))
			}
			bob.finishRuleScans()
			alice.requirePlacement("/runs/file", 3)
			require.Zero(t, bob.getUsage("bob"))
		})
	}
}
