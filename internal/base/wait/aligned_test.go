package wait

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAlignedDelayEndsAtAMultipleThatIsNotTooNear(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for elapsed, expected := range map[time.Duration]time.Duration{0: 100, 1: 99, 49: 51, 51: 149, 1000: 100, 1099: 101} {
			require.Equal(t, expected, GetAlignedDelay(time.Now().Add(-elapsed), 100), "after %v", elapsed)
		}
	})
}
