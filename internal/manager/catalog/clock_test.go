package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/manager/catalog/catalogtest"
)

func TestClockContinuesFromATimeThatArrivesAfterItHasStarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := catalogtest.New(t)
		ctx, cancel := context.WithCancel(t.Context())
		go fixture.RunClock(ctx)
		synctest.Wait()
		fixture.AdvanceTime(time.Hour)
		time.Sleep(10500 * time.Millisecond)
		cancel()
		synctest.Wait()
		require.Equal(t, time.Hour+9*time.Second, fixture.GetView().Time().Sub(0))
	})
}
