package renewal

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/exnode"
)

func TestDepotWithoutHeartbeatsCountsAsRenewedWhileItsSweepsSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		manager, depot := s.managers[0], s.depots[0]
		depots := manager.renewer.config.Resolver.Directory
		go depots.Run(t.Context())

		time.Sleep(2 * testMaxLease)
		require.True(t, depots.Get(depot.ID).IsOffline())
		require.Equal(t, 1, manager.renewer.Summarize().RenewedDepotCount)

		depot.setFault(func(context.Context, []exnode.ManageKey) error { return errors.New("injected failure") })
		time.Sleep(testMaxLease / 3)
		require.Zero(t, manager.renewer.Summarize().RenewedDepotCount)
	})
}

func TestDepotThatHasGoneOfflineSinceItsLastSweepIsNotRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 1, 1)
		manager := s.managers[0]
		time.Sleep(testMaxLease)
		require.Equal(t, 1, manager.renewer.Summarize().RenewedDepotCount)

		manager.renewer.config.Resolver.Directory.ReportUnreachable(s.depots[0].ID)

		require.Zero(t, manager.renewer.Summarize().RenewedDepotCount)
	})
}
