package outputs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRotationNeedsSuccessorFromEarlierScanAndLaterStep(t *testing.T) {
	rotations, first, second := NewRotations(time.Minute), time.Unix(0, 0), time.Unix(60, 0)
	for _, relativePath := range []string{"out1/chk9", "out1/rank0", "out1/rank1", "out1/pid1"} {
		rotations.RecordCreation(relativePath, first)
	}
	rotations.RecordCreation("out1/chk10", second)
	rotations.FinishScan()
	rotations.RecordCreation("out1/pid2", second)
	for relativePath, expected := range map[string]bool{"out1/chk9": true, "out1/rank0": false, "out1/pid1": false} {
		rotations.RecordRemoval(relativePath, first)
		require.Equal(t, expected, rotations.IsRotated(relativePath), relativePath)
	}
	rotations.RecordRemoval("out1/chk10", second)
	require.False(t, rotations.IsRotated("out1/chk9"), "the whole series is deleted")
}
