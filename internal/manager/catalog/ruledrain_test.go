package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRuleSaysThatItsSiteIsDraining(t *testing.T) {
	s := startSession(t)
	id := s.addRule(newRuleRequest("/runs", "site-04"))
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-04"}, Draining: true}
	s.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})

	_, err := s.tryAddRule(newRuleRequest("/other", "site-04"))
	require.ErrorContains(t, err, `site "site-04" is draining`)
	_, err = s.tryAddRule(newRuleRequest("/other", "nowhere"))
	require.ErrorContains(t, err, `site "nowhere" has no depot`)
	s.saveWithSpace("/runs/file")
	require.Contains(t, s.getRule(id).GetGaps()[0].GetMessage(), "site site-04 is draining")
}
