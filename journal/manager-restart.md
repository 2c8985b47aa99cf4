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

## One rule, checked by simulation

The rule above had grown three cases (a majority; half of a confirmed membership; half with a pending demotion), each added after a chance finding.

| Option | Verdict |
|---|---|
| Only a majority of witnesses | Simplest, but four voters would not survive one loss and one restart |
| Each witness reports every voter set in its log | One rule, but it still needs the confirming entry, and the previous set after compaction |
| **Change voters through a joint membership** | Built. The neighbours of a membership then need a majority of its voters too, so half of them always suffices |

A witness is now a voter that has caught up, and reports only its own synced log. `is_confirmed`, the confirming entry and two status fields are gone.
The cost is that the library cannot reset one member's progress in a joint configuration, so a restart in those few round trips starts a new term.

`simulation_test.go` steps the real event loops, logs and workers without a clock. A schedule takes about 25 ms of CPU for three members. It does not model
a crash between a write and its sync, log compaction, or the streams themselves; the older tests on `synctest` do.

On 19b02c2, with only the send queue and the work queue exposed, the enumeration of three faults found the two intact managers without a leader within
3 s. With the availability check switched off, so that the run went on, it found the lost file within 7 s. It then found these in the new code:

| Finding | Fix |
|---|---|
| Two voters restart empty, and take their floor's term from a leader that has stepped down. They ignore the intact voter's campaigns for ever | A candidate first adopts the highest term that its peers report |
| An operator removes one of four voters while another lags. Two disks are lost, and with them an acknowledged command | A removal waits, like a demotion, until k other voters have synced what was acknowledged |
| Two of three voters lose their disks while a standby alone has entries that they committed | None: the group stops, and `manager recover` on that standby loses nothing. The simulation now does that |

Does it notice? Safeguards were removed in turn.

| Removed | Result |
|---|---|
| Waiting for witnesses | States diverge within 14 random schedules, for each of 3, 4 and 5 members |
| Lowering a floor that includes an entry that no log has any more | No leader, in random schedule 50 |
| The joint membership | **Not noticed** by 300 random schedules. An enumeration of disk losses during a change was added, and it shows diverging states |
| Counting only voters toward k | **Not noticed** by 300 random schedules. It rests on reasoning, and on the removal above, which is the same gap |

The final code passes all 23,328 sequences of three faults for three members, all sequences of two for three to five, and samples of the larger enumerations:
3,000 sequences of three for four and five members, 6,000 timings of two faults, 6,080 losses during a change, and 1,000 random schedules of 40 steps.

**Remaining gap (by reasoning).** If that standby is out of reach when the two voters restart, the group continues without its entries, none of which was an
acknowledged upload. The standby then cannot catch up until its data directory is emptied.
