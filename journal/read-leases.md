# Read leases, prefetching and streamed listings

## The problem

The exact mount made one linearizable read for each component of each path: `ls -lR` of 40 files took 52 s at 80 ms
([the mount](mount.md)). `--name-cache` was fast, but showed replaced files. [Managing files](../docs/performance.md#trees-of-small-files) has today's figures.

## Keeping a cache exact

| Option | Cost to a reader | Cost to a writer | Verdict |
|---|---|---|---|
| Validate by subtree version | One request in every system call, because a change can be acknowledged between any two | None | Not built: 10,000 calls of 160 ms each cannot approach the time of a `get` |
| Leases in the leader's memory | One request a second | A round trip to the mount | Not built: each new leader would have to delay all changes for a lease |
| **Leases as commands of the log** | One command a second while in use | A round trip to the mount, and a command | Chosen |
| The same, with the kernel caching names too | No FUSE request for a lookup | Also the kernel's invalidation | Not built: an invalidation waits for a directory lock that a lookup holds while it waits for us |

Only the chosen one was measured; the others were rejected by the arithmetic shown. A lease on the mount's root would have been simpler, but a
mount of `/` would then delay every writer of the cluster. So a lease covers what was loaded, and only while it is used.

`--name-cache` sends the same request without scopes, and trusts its answer for the given time.

`TestTreeCacheShowsEveryAcknowledgedChange` compares the cache with the catalog after each of 150 random changes. With the writer's wait
removed, it failed at the fifth.

## Concurrent writers, and directories that may only be searched

A second model, `TestCacheHidesNoAcknowledgedCommand`, runs the cache at 80 ms against a real catalog on a fake clock. Three users and an admin
issue overlapping commands, with ten modes and a changing group. After each acknowledgement, the cache must give an answer that an uncached read
gave at or after that command. On 19b02c2, 12 of its 24 seeds fail: 8 with only the first fault below left in, and 7 with only the second.

| Fault | Options | Chosen |
|---|---|---|
| A change below a directory of mode 711 was not reported, because its name is secret | Name it, which leaks. Have the cache send every path that it holds. Outdate the whole tree that hides it | The last. It costs a reload, and reveals nothing that the parent's tree version does not |
| A writer waited only for the leases that its own change hit, so `/run/step5/b` was acknowledged while a cache still denied `/run/step5` | Wait for every earlier recall, so that one dead mount stalls all users for 3 s. Treat an unacknowledged path as a leased tree | The second |

**Wrong guess:** that a command which changes nothing needs no wait. `mkdir` of a directory that another writer has just created, or a `chmod` that
another has just made, succeeds and changes nothing. These two now wait for the earlier recalls above and below their path.

## How much to load

A miss costs a round trip, in which a listing brings about 4,096 entries. Each miss therefore earns its ancestors that many, and a tree is
loaded whole once it has earned its size, which its directory entry states. One `cat` stays cheap, and a walk in any order pays about twice
the minimum. Small files are read ahead by the same rule, in bytes. An earlier entry dismissed that as saving one round trip in five; once
lookups are free, the two round trips of each file are all that is left.

## What limits it now

With the names loaded, `find` is finished, but `tar` and `os.walk` need another 2.5 to 3.5 s for 10,000 files. The kernel caches nothing for
an exact mount, so each path component is a FUSE request. That is the likely cause, but it was not profiled. The times
depend on free cores: alone on an idle machine, one run gave 1.6 s for `get`, 1.8 for `find`, 3.7 for `ls -lR`, 4.4 for `os.walk`, 5.3 for
`tar` and 6.8 for random reads. The guess was right: see [trees of small files](small-files.md#the-mount).

## Listings and repeated puts

The first page of a listing is a unary call, which can fail over; the rest is streamed. A stream that fails or stalls is continued by another
unary call, so it needs no failover of its own.

**Wrong guess:** that streaming and the managers' filters would be enough for `put`. With both in place it still listed its whole
destination, and checked eight pages at a time, each for four wide-area round trips or more. Single runs on 100,000 files at 80 ms, the
second column on a loaded machine:

| Change | Before | After |
|---|---|---|
| A source of up to 256 leaves lists only those paths: `put` of one file | 9.3 s | 1.8 s |
| The listing is streamed, and 48 pages of tiny files are checked at once: `put` again | 16.1 s | 7.3 s |

The first `put` was not improved. Its window of 8,192 files is a suspect; a trial with 32,768 was lost to the machine's load.
