# Deciding how much trash to purge

A purge cannot be undone, and its inputs arrive at different times: the catalog's reservations, each depot's last heartbeat, and the
space of earlier purges. `TestTrashGivesWayOldestFirst` failed once in a few hundred runs for three releases, and each fix added a timer.

## Causes

Found by reading. None reproduced on real processes, so each has a deterministic test instead.

| Cause | Change |
|---|---|
| Within 20 s of a purge, unlisted bytes counted as orphans if the pool looked blocked. An upload that had just stored everything into the freed space looked the same, and was counted twice | The bytes stay credited until the client's own report says what it has left to store |
| A heartbeat of an upload that a `SaveFiles` had overtaken reserved the registered bytes again, for up to 2 s | The heartbeat carries its total, and the catalog subtracts what is registered |
| Freed space counted as reported one heartbeat interval after the free, or after 20 s | It counts from the second heartbeat after the acknowledged free, which the depot has measured after the reply to the first. No timeout remains: a release ends early only if its depot is offline or cannot write |
| Free and unlisted bytes came from two readings of the directory | One reading |
| Unlisted bytes were capacity less listed less free, which on a disk smaller than `--capacity` includes space that does not exist | Used less listed |
| Garbage in a segment that is too small to compact looked like space taken by another program, and delayed purges for W/16 | Depots report `reclaimable_bytes` |

## Options

| Option | Result |
|---|---|
| Frees carry a revision, which heartbeats echo | Exact one heartbeat sooner, but depots of the last release never echo it, so the timers would have to stay for them. Counting heartbeats needs no protocol change |
| Depots report bytes by upload tag | Exact, but a heartbeat would grow with the open uploads |
| The client reports "blocked" | The flag is stale for 2 s after the purge, which is just when the second purge happened |
| Credit in-flight bytes always | Never purges too much. But beside orphans, each purge frees only the slack, so the upload moves one extent in each round trip of heartbeats |

**Cost:** an upload that is blocked by orphans waits two of its heartbeats, about 4 s, before its purge.

## Lost files in the trash

A removed file with a lost extent blocked a drain for 6 W. It is now purged like a removed file whose k exceeds the remaining sites, and the leader logs its path.
Removing only the corrupt replica would keep the rest of the item, but needs an exception to the rule that no replica of an extent below k is removed.

Seeds 8112, 3110 and 3125 passed once each with these changes. Seed 8112 had also passed before them, so its cause stays unproven.
