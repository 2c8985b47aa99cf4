package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestSessions(id uint64) *sessionTable { return newSessionTable(id, newNonce()) }

func deliverHeader(from, to *sessionTable) sessionCheck {
	return to.checkHeader(from.selfID, from.buildHeader(to.selfID))
}

// runHandshake exchanges headers while replies are requested, and returns the restarts that responder detected.
func runHandshake(t *testing.T, initiator, responder *sessionTable) (restartedIDs []uint64) {
	from, to := initiator, responder
	for needsReply := true; needsReply; from, to = to, from {
		verdict := deliverHeader(from, to)
		needsReply = verdict.needsReply
		if to == responder {
			restartedIDs = append(restartedIDs, verdict.restartedIDs...)
		}
	}
	require.True(t, deliverHeader(initiator, responder).isCurrent)
	require.True(t, deliverHeader(responder, initiator).isCurrent)
	return restartedIDs
}

func TestSessionIgnoresDelayedEnvelopesAcrossRestart(t *testing.T) {
	leader, follower := newTestSessions(1), newTestSessions(2)
	require.Empty(t, runHandshake(t, follower, leader))
	fromOldFollower, toOldFollower := follower.buildHeader(1), leader.buildHeader(2)

	follower = newTestSessions(2)
	require.Equal(t, []uint64{2}, runHandshake(t, follower, leader))
	for range 2 {
		require.False(t, leader.checkHeader(2, fromOldFollower).isCurrent)
		require.False(t, follower.checkHeader(1, toOldFollower).isCurrent)
	}
	require.Empty(t, runHandshake(t, follower, leader))
}

func TestSessionReportsRestartObservedByThirdMemberOnce(t *testing.T) {
	leader, restarted, witness := newTestSessions(1), newTestSessions(2), newTestSessions(3)
	runHandshake(t, restarted, leader)
	runHandshake(t, restarted, witness)
	runHandshake(t, witness, leader)
	delayed := restarted.buildHeader(1)

	runHandshake(t, newTestSessions(2), witness)
	require.Equal(t, sessionCheck{isCurrent: true, restartedIDs: []uint64{2}}, deliverHeader(witness, leader))
	require.Equal(t, sessionCheck{isCurrent: true}, deliverHeader(witness, leader))
	leader.rotateToken(2)
	require.False(t, leader.checkHeader(2, delayed).isCurrent)
}
