package upload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogStaysDeferredAfterOutputsHaveUsedTheirShare(t *testing.T) {
	deferred := deferredRemovals{sizes: map[string]int64{}, limitBytes: 4 * maxDeferredFileSize}
	for _, step := range []struct {
		relativePath string
		size         int64
		expected     bool
	}{
		{"checkpoint", maxDeferredFileSize + 1, false},
		{"log", maxDeferredFileSize, true},
		{"first output", maxDeferredFileSize, true},
		{"second output", 1, false},
		{"empty log", 0, true},
		{"log", 3 * maxDeferredFileSize, true},
		{"log", 3*maxDeferredFileSize + 1, false},
		{"first output", maxDeferredFileSize, true},
	} {
		require.Equal(t, step.expected, deferred.admitSize(step.relativePath, step.size), step)
	}
}
