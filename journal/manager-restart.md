# Restarting a manager with an untrusted disk

## Problem

Raft assumes that a member remembers its votes and acknowledgements. A manager may come back with an empty data
directory or an old copy, and cannot tell. The starting design: catch up from a leader that a majority confirms, or else
learn a floor (highest term and log position) from enough peers.

## What changed, and why

These were found by reasoning while building, and each has a test.

1. **Always learn the floor first.** If the restarted manager acknowledges heartbeats while it waits for a leader to be
   confirmed, it is itself part of the majority that confirms a deposed leader. One path is also less code than two.
2. **A floor misses quorums that are still forming.** A leader holds X's acknowledgement; X restarts empty and surveys
   three others that lack the entry; one of them then acknowledges, and the entry commits on two disks. Envelopes
   therefore list the incarnations that their sender has seen, and a leader or candidate that knows a different one
   discards what it holds from that member (`session.go`).
3. **An old disk has an old member list.** A copy of the first manager from before the others joined says that it is the
   only voter. Seed addresses do not help, because the first manager has none. The member list is now also kept outside the
   data directory.
4. **Removing and re-adding a member to reset its match index is unsafe.** The library tries to commit between the two
   steps, with a smaller quorum. A placeholder voter stands in.
5. **A heartbeat built just before a restart is detected** would be sent under the new session with a commit index
   beyond the peer's log. 600 random fault seeds did not hit this; reading the code did.

## Do the tests notice?

Each safeguard was removed in turn.

| Removed | Result |
|---|---|
| The survey (trust the own disk) | 3 tests failed. The test written for this case passed, because its lagging voter had not yet synced its own promotion; it was tightened and now fails too |
| Resetting the match index | The library panics: `tocommit(39) is out of range [lastIndex(12)]` |
| Restarts reported by third members | 2 tests fail |
| The member list outside the data directory | 2 tests fail |
| The log's fsync | 6 tests fail |
| Waiting for the current term in `ReadBarrier` | 1 test fails: the library lets a sole voter answer a read index with a stale commit index |

## Cost

After a majority restarts, the group waits for every voter, where plain Raft needs a majority. With two of five voters
down, restarting a third has the same effect. Standbys shorten that exposure, so a failed voter is replaced after only 5 s.
