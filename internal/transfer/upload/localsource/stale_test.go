package localsource

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaleHandleIsAChangeButNoAbsence(t *testing.T) {
	staleErr := &os.PathError{Op: "lstat", Path: "run/data", Err: syscall.ESTALE}
	require.False(t, IsAbsent(&WalkError{Err: staleErr}))
	require.ErrorIs(t, (&Entry{}).checkVersion(nil, staleErr), ErrChanged)
}
