package depot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/suvela/depotfs/internal/depot/diskqueue"
)

func TestDiskClassOfATransfer(t *testing.T) {
	for tested, expected := range map[*transfer]diskqueue.Class{
		{}:                            diskqueue.ClassUser,
		{isBackground: true}:          diskqueue.ClassBackground,
		{bandwidthClass: classUrgent}: diskqueue.ClassUrgent,
		// A manager takes a depot offline if its samples wait behind repair.
		{isBackground: true, bandwidthClass: classSample}: diskqueue.ClassUser,
	} {
		tested.ctx = t.Context()
		require.Equal(t, expected, tested.newDiskRequester().Class)
	}
}
