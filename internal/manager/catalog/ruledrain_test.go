package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

func TestRuleSaysThatItsSiteIsDraining(t *testing.T) {
	s := startSession(t)
	drain := &pb.SetDrainingRequest{Depots: &pb.DepotSelection{Site: "site-04"}, Draining: true}
	s.MustPropose(t.Context(), &pb.Command{Caller: &pb.Caller{Admin: true}, Operation: &pb.Command_SetDraining{SetDraining: drain}})

	_, err := s.tryAddRule(newRuleRequest("/other", "site-04"))
	require.ErrorContains(t, err, `site "site-04" is draining`)
	_, err = s.tryAddRule(newRuleRequest("/other", "nowhere"))
	require.ErrorContains(t, err, `site "nowhere" has no depot`)
}
