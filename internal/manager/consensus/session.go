package consensus

import (
	"maps"
	"math/rand/v2"

	"github.com/suvela/depotfs/internal/rpc/pb"
)

// sessionTable tells the successive processes (incarnations) of each peer apart.
//
// A recovery floor covers quorums that were complete when it was computed. It
// does not cover a vote or acknowledgement of the previous incarnation that a
// leader or candidate still holds while it waits for more. Such a quorum can
// only be completed by a member that contributed to the floor, and that member
// has by then observed the new incarnation. Every envelope therefore lists the
// incarnations that its sender has observed, and a receiver that knows a
// different one discards what it holds before it counts the envelope.
//
// Tokens keep delayed envelopes from undoing that: an envelope is current only
// if it echoes the receiver's latest token, which a dead process cannot know.
type sessionTable struct {
	selfID      uint64
	incarnation uint64
	sessions    map[uint64]*session
	// observed is shared with queued envelopes, so it is replaced and never modified.
	observed map[uint64]uint64
}

type session struct {
	token uint64
	// peerToken is the latest token from peerTokenIncarnation.
	peerToken, peerTokenIncarnation uint64
	// peerObserved is the list in the peer's last current envelope.
	peerObserved map[uint64]uint64
}

// sessionCheck is the result of checking one envelope.
type sessionCheck struct {
	// isCurrent means that the sender's observed incarnation wrote the envelope for this one.
	isCurrent bool
	// needsReply means that the handshake advanced and the peer should hear of it at once.
	needsReply bool
	// restartedIDs lists the members that may have restarted since they were last heard.
	restartedIDs []uint64
}

func newSessionTable(selfID, incarnation uint64) *sessionTable {
	return &sessionTable{selfID: selfID, incarnation: incarnation, sessions: map[uint64]*session{}, observed: map[uint64]uint64{}}
}

// newNonce returns a random nonzero value that can be incremented without overflow.
func newNonce() uint64 { return rand.Uint64()>>1 + 1 }

func (t *sessionTable) getSession(peerID uint64) *session {
	if t.sessions[peerID] == nil {
		t.sessions[peerID] = &session{token: newNonce()}
	}
	return t.sessions[peerID]
}

func (t *sessionTable) buildHeader(peerID uint64) *pb.RaftSession {
	session := t.getSession(peerID)
	return &pb.RaftSession{Incarnation: t.incarnation, Token: session.token, EchoedToken: session.peerToken, ObservedIncarnations: t.observed}
}

// rotateToken makes every envelope that the peer has written so far stale.
func (t *sessionTable) rotateToken(peerID uint64) { t.getSession(peerID).token++ }

func (t *sessionTable) checkHeader(peerID uint64, header *pb.RaftSession) sessionCheck {
	session := t.getSession(peerID)
	var verdict sessionCheck
	if header.GetIncarnation() != session.peerTokenIncarnation || header.GetToken() > session.peerToken {
		session.peerToken, session.peerTokenIncarnation = header.GetToken(), header.GetIncarnation()
		verdict.needsReply = true
	}
	if header.GetEchoedToken() != session.token {
		return verdict
	}
	if previous := t.observed[peerID]; header.GetIncarnation() != previous {
		t.observed = maps.Clone(t.observed)
		t.observed[peerID] = header.GetIncarnation()
		t.rotateToken(peerID)
		session.peerObserved = nil
		verdict.needsReply = true
		if previous != 0 {
			verdict.restartedIDs = []uint64{peerID}
		}
		return verdict
	}
	reported := header.GetObservedIncarnations()
	if reported[t.selfID] != t.incarnation {
		return verdict
	}
	verdict.isCurrent = true
	// A disagreement counts once. It persists while the sender cannot reach the member in question.
	for id, incarnation := range t.observed {
		isNewReport := session.peerObserved == nil || reported[id] != session.peerObserved[id]
		if id != peerID && reported[id] != incarnation && isNewReport {
			verdict.restartedIDs = append(verdict.restartedIDs, id)
		}
	}
	session.peerObserved = reported
	return verdict
}
