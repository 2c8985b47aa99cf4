# A command that has exited 7 never takes effect later

## Problem

A request had no expiry. It could wait in the socket of a client that had exited, at a paused manager, or on the stream from a follower to the leader.
Testers saw a late [`rm`](bugs/abandoned-rm-deletes-a-later-put.md) delete 6 of 3,200 files, and late [moves and mode changes](bugs/abandoned-mv-or-chmod-undoes-later-commands.md) undo later commands.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Version conditions | One for each command, and a condition on a tree starves beside uploads. Those of `rm` and `mv` stay, for killed clients |
| A deadline in catalog time | That time stops without a leader, which is when commands exit 7 |
| A deadline in wall time | Clocks step |
| A recent log index and a period, checked by the leader | One more round trip before a process's first change, or an exemption for `OpenUpload`. Every election fails every waiting request back to its client. A request whose period ends in a queue is sent again and queues again, so a busy leader starves it |
| A deadline that is converted at each hop, and can be renewed | Chosen |

## Design

- **Client to manager.** The request states a period. The manager counts it from the later of two times that precede the sending: the acceptance of the connection, and the client's
  lower bound on the manager's clock, which every response refreshes. So the first request of a process needs no extra round trip, and nothing is exempt.
- **Manager to leader.** The leader's envelopes carry its clock. A forwarded entry names the term and the deadline on that clock. The follower converts it again for a new leader.
- **Load.** The client renews the period with a request that has no body, and the command keeps its position. One whose period has ended gives up its turn and waits for the next renewal. It is never failed for that.
  A small request's period is a third of the timeout, and grows with the call's age. A large one's is the timeout, because it may need that long to reach the leader.
- **Exit.** No period outlasts the call's timeout, so exit 7 comes no later than before, apart from the time of the dial. A command with several calls in flight also waits for the periods of those that it cancels.
- Every procedure gets a period unless it is listed as a read, so a new command is covered by default.
- `AddReplicas` is never forwarded, and is appended only in its proposer's term. A later leader may have reclaimed those copies.

## What remains

A caller that does not wait for the answer (a killed or interrupted command, an S3 client that hangs up) closes its request, and the manager drops it. If the network loses that too, the change stays valid for its period:
20 s for a small request, with the default timeout. A manager's host that is suspended stops its monotonic clock, which extends the periods of the requests that it holds.
