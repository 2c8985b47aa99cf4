// Package consensus replicates a state machine across managers with Raft.
//
// go.etcd.io/raft/v3 makes the protocol's decisions. This package adds the log
// (raftlog), the transport (peerstream), and four things that Raft lacks:
//
//   - A node does not trust its own disk at start, because the disk may be empty
//     or an old copy. See recovery.go and session.go.
//   - The leader replaces failed voters with standbys, or else shrinks the group. See plan.go.
//   - Timeouts follow measured delay, so that load is not taken for failure. See detector.go.
//   - An operator can rebuild a group that has lost its majority. See offline.go.
//
// One goroutine, the event loop in loop.go, owns all protocol state. Log writes,
// applies, compaction and network I/O run on other goroutines and post their
// results to it, so a slow disk or peer never delays a heartbeat.
package consensus
