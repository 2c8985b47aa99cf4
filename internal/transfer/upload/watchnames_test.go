package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeletionInASubdirectoryPostponesAWithdrawal(t *testing.T) {
	names := newUnsavedNames()
	names.isDeclared["step1/header"] = true
	names.recordDeletion("step1/header")
	names.deletions["step1"].deletedAt = time.Time{}
	names.recordDeletion("step1/level0/cells/rank0")
	require.NotZero(t, names.deletions["step1"].deletedAt)
}
