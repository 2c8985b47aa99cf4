package changelog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChangeOfAProposerWithASlowClockIsNotTakenForOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := NewLog(0)
		for range 2 {
			time.Sleep(10 * time.Second)
			log.Append([]Change{{ProposeTime: time.Now().Add(-30 * time.Second).UnixNano()}})
		}
		index, isExact := log.FindFirstChange(5 * time.Second)
		require.Equal(t, 1, index)
		require.True(t, isExact)
	})
}

func TestReplayedChangeHasTheAgeOfItsProposal(t *testing.T) {
	log := NewLog(0)
	log.Append([]Change{{ProposeTime: time.Now().Add(-2 * time.Hour).UnixNano()}})
	index, _ := log.FindFirstChange(time.Hour)
	require.Equal(t, -1, index)
}
