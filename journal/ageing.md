# Ageing

No command could give a saved run an expiry or a lower k, nothing showed what was unread, and the tape recipe needed a local copy.

## `policy set`

It is a third kind of `PolicyChange` on the task runner, so the whole-tree check, admission, paging, elections and the verified removal needed no code.

- **Quota does not follow k.** A quota counts bytes before replication, and `put --replicas 2` is not cheaper either. Charging by k would change what every stored
  directory summary means. Pins that a lower k no longer covers are charged to the caller, and a higher k absorbs additions, which refunds their users.
- **The least k is 1,** as for `put`: a cluster has a default, and no minimum. The greatest is the number of sites with a manager, or the file could never be replaced.
- **A higher k takes effect at once,** so its copies run as repair, ahead of augments. Raising the target first would charge the quota meanwhile. Not built.
- **No two files share a content,** so a change affects only its path. A merged tail in the trash has its own.

## Expiry

It deleted each file for good, so an output lost its files one by one. Now it ends in the trash, and the file loses its expiry, or a restore would be undone within 200 ms.
For the same reason a retention that ends inside the trash purges nothing.

| When does an output go? | Verdict |
|---|---|
| With its first file | Shortens the others' retention, and takes a file that `put` has made permanent |
| When a count of expired files in its summary is full | Every move, `rm` and restore would have to maintain a flag on each file |
| With its last file, which the leader finds outside the log | Chosen. The command carries the tree's version, which each change of a retention raises. Earlier files are postponed |

With [the present pacing](pacing-background-commands.md#result), on 16 idle hardware threads, `policy set` on a million files takes 44 s alone, and 123 s beside another user and with the
leader killed. That user's medians rise at most 1.2 times. The rest of this section precedes it.

`go run ./bench/catalog -depots 1 -seed-files 100000 ageing`, 32 idle cores, five managers, six runs, as median (worst). Latencies are another user's, in ms.

| Phase | Seconds | Median stat | Median put | p99 |
|---|---|---|---|---|
| Idle | | 2.5 (2.6) | 9.1 (9.7) | 16 (17) |
| `find` | 1.4 (1.6) | 2.5 (2.8) | 9.5 (10.2) | 11 (14) |
| `policy set` | 10.3 (10.8) | 2.5 (2.8) | 10.1 (10.4) | 31 (36) |
| The same, with the leader killed | 7.4 (7.7) | 3.1 (5.2) | 10.6 (11.0) | 25 (26) |
| Expiry | 18.0 (18.6) | 2.6 (2.8) | 10.2 (10.7) | 21 (26) |

A million files, once, on four shared cores with three managers: `find` 13 s, `policy set` 92 s with the leader killed and 118 s without, expiry 269 s. The other user's medians went from
2.7 and 12 ms to 3.4 and 32 ms during `policy set`, whose end overlapped the expiry, and to 4.5 and 23 ms during the expiry. The read-only dry run showed 23 ms too, so much of that is the cores.
One `put` waited 41 s, presumably for a third manager site, which was down.

Expiry commands of 1,024 files gave a p99 of 158 ms on 200,000 files, and those of 128 gave 90 ms on the million; both are single runs under other load.
A wrong guess: that expiry is always paced. The pacer spaces one series of bulk commands, so with `--retention 1s` the walk and the expiry together raised the median stat from 2.7 to 33 ms.

## The last-read day

Clients could report reads exactly, but released clients would not, and their data would look unread. So managers record whose read keys they send, in the command that carries users'
traffic, at most 5 s later. A manager that is killed loses those seconds. The day is in the directory's record, beside the maximum of its tree, so `find` needs no walk to judge a directory.

A process that outlives its first day can read from a cache without asking, so it requests one extent for each directory and day. A descriptor that stays open and is served only by the kernel's cache is not seen.
The read-ahead of a tree lists extents, so it also marks the siblings of what was read. With the managers' clocks ten days ahead, `get`, `--follow`, `--tar`, `cat`, `subscribe`, `export`, `checksum`, the mount,
the gateway and Python moved the day. `ls`, `stat`, `du`, `verify`, a repeated `put`, an S3 HEAD and the listings of the mount, the gateway and Python did not.

## `get --tar`

It is a download whose destination is an ordered queue of at most 512 MiB, so patterns, unfinished trees and the batcher are those of `get`. The read cache was the alternative,
but its read-ahead across files is speculative, and stalls when its credit ends.

GNU tar accepts an archive that ends between members. So a failure writes the header of a member without its data, and the output is flushed before each wait for a piece.
A SIGKILL that falls exactly between members still leaves an archive that tar accepts; the exit status shows it.

| To tmpfs, four cores, median (worst) of three | `get` | `get --tar -` |
|---|---|---|
| 4 files of 400 MiB | 0.91 (0.92) s | 1.63 (1.67) s |
| 50,000 files of 4 kB | 1.72 (1.76) s | 0.90 (0.92) s |

The large files are probably limited by the one thread that writes the stream, at 1.0 GB/s. Behind a blocked pipe the process peaked at 683 MiB.
