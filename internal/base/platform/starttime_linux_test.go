package platform

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartTimeIsNotTheForkOfAnOldShell(t *testing.T) {
	recent, old, ancient := initTime.Add(-100*time.Millisecond), initTime.Add(-5*time.Second), initTime.Add(-time.Hour)
	require.Equal(t, recent, chooseStartTime(recent, true), "a wrapper script")
	require.Equal(t, old, chooseStartTime(old, false), "a slow file server")
	require.Equal(t, initTime, chooseStartTime(old, true), "a shell that has run a job")
	require.Equal(t, initTime, chooseStartTime(ancient, false))
}
