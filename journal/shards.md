# One transfer on several hosts

## The problem

One host's link limits a transfer, and four hosts that ran the same `put` each sent all of it. One checkpoint can be most of a run, so dividing by file is not enough.
The hosts cannot talk to each other, may start hours apart, and any may be killed. [Shards](../docs/shards.md) has the rules. The options below were weighed from the code;
only the chosen ones were built.

## Who has a byte

| Option | Verdict |
|---|---|
| Cut the sorted walk into N equal ranges | Exact, and divides only N - 1 files. But one new file moves every boundary, so a repeated `put` gives all new outputs to the last shard, and a watch has no total |
| Stripes of a fixed size, in rotation | A file is balanced only if it has many stripes for each shard |
| One equal piece for each shard, the first owner by a hash of the path | Chosen. Pieces have at least 4 MiB, the least automatic extent, so they cost few further rows |

Files below N times 4 MiB are balanced only by the hash. In a run of 430 MB with 50 plot files of up to 4 MiB, eight shares had 43 to 62 MiB.

## When a `put` is complete

| Option | Verdict |
|---|---|
| Shards are parts: each stages its own tree, and seals it with a digest of the source | The plan. But parts need a run, and a run needs a directory: two divided checkpoints in one directory would contest it, and `--atomic` has none. A plain `put` could not finish an abandoned one. A digest that differs can only fail, and the merge would have to join files |
| All shards share one upload | An upload has one epoch, reservation and heartbeat |
| Each has its own upload, and the last compares the whole source | Chosen. The proof is that of a plain `put` that finds nothing to send, so there is still one rule, and no digest of a tree. A difference is repaired, not reported: exit 0 of all N means complete |

The catalog only decides who is last, and refuses its verdict if another shard has begun since its comparison. **Wrong guess:** that the last of N successes
should close the transfer. A shard that is repeated after that would then wait for N - 1 others forever. So the last *running* shard compares, however many have run.

A piece is a pending file at the real path. That gave resumption, renewal, quotas, aborts and followers for nothing, and the ordinary commit confirms all replicas.
Saved hidden files, joined by `Concatenate`, would also be repaired, but need a scope that removes them, and followers could not use them.

Every shard declares the whole tree, because a reader in place must not take a late shard's chunk for an absent one. With 20,000 files of 1 KiB, and the cluster and all shards
on two cores, 1, 4 and 8 shards took 4.9 (5.3), 8.2 (8.4) and 9.4 (9.5) s; median (worst) of three.

## Downloads without locks

| Option | Verdict |
|---|---|
| A partial file with a fixed name, and markers beside it | A repeated shard can create it again just after its rename, and then publish holes under the old markers |
| A file for each piece, joined by the last shard | One host copies everything again |
| A directory that is renamed into place with a randomly named file, and markers with that name | Chosen. The rename elects one creator, and the file is never created twice |

Several subscriptions cannot share one copy. Each moves a replaced directory aside when it reaches that change, so a slow one would move what a fast one has delivered since.

## What was wrong at first

- The shard that removes an output had the depots re-read only its own share, because the filter was in the comparison that all stages use. Found by reading; no model has damage.
- The last shard repeated its pass until nothing had changed. Slurm's log, which gets that shard's own progress lines, would then fail any tree whose walk takes 10 s. Appends no longer count.
- A piece was registered, stamped and committed in three rounds. The stamp now travels with the last registration.

## A shard that has left no trace

Shard 0 found a tree complete and exited 0. The source then changed, and shard 1 waited for shard 0 for ever, although both had exited 0. The same happened once a plain `put` had ended
the upload of a shard. A late shard cannot tell that from the start of a new transfer.

| Option | Verdict |
|---|---|
| Remember which shards have succeeded, until all N have | Wrong for a script that is submitted again. A shard of the first job and one of the second make N, and the rest of the second job then begins a new transfer |
| Remember them for good | Right, but it grows with history |
| Await absent shards only if the destination was absent or empty | Chosen, for `put` and `get`. No shard can have completed such a destination. The price is that the shards of an update divide it only if they overlap in time |

The other races came from comparisons that another command's removal or publication overtook:

- A name was declared after another `put` had saved it and removed its source, so no walk confirmed it. The last shard now confirms the names of only copies.
- A source that vanished while it was hashed counted as a new version. It now matches an only copy with its inode, size and mtime.
- An output that was published between a shard's two comparisons was at neither path, and was staged again. The published path is now read last.

A shard whose argument is gone looks like one with a mistyped path. It succeeds only if the destination has the argument's name and holds nothing but only copies.
Two commands that both send a file, while one removes its source, still leave the first copy as `.NAME.~VERSION~`: the later write may not replace an only copy.

## Figures

`go run ./bench/hosts -scale 5 -duration 16s shard-tree shard-file`, both at once on an idle machine with 32 cores: hosts of 150 Mbit/s, 80 ms, sources on tmpfs, and 290 MB for each host.
The rate over that of one host, which reaches 83 to 95% of its link; median (worst) of three. The target (H5) is 3.6 and 7.

| Source, command | da82e7c4, 4 hosts | 8 hosts | 66118b65, 4 hosts | 8 hosts |
|---|---|---|---|---|
| Tree, `put` | 3.56 (3.54) | 7.06 (6.55) | 3.48 (3.26) | 6.00 (6.00) |
| One file, `put` | 3.77 (3.73) | 7.38 (6.85) | 3.58 (3.52) | 6.14 (4.32) |
| Tree, `get` | 3.88 (3.70) | 7.48 (7.22) | 3.77 (3.62) | 7.27 (6.59) |
| One file, `get` | 4.07 (3.96) | 7.93 (7.62) | 3.96 (3.81) | 7.81 (7.68) |

At da82e7c4, what `put` lacks is the uneven shares of small files, and the last shard's rounds with the managers and its second read of tmpfs. The later loss is not explained.
The second series shared its machine with runs of `bench/links` that printed nothing, but one run of each commit on two cores, at a fifth of the rate, also fell from 6.9 to 5.5.
There, the writers' site received data from other sites. So the clients seem to pass over idle local depots, which they have been able to do since uploads spread over a site.

## Checks

`TestShardedPutsFollowTheirModel` and `TestShardedGetsFollowTheirModel` run shards late, twice, interrupted and with other counts while the source changes.
`TestWatchedRunsKeepTheirInvariants` runs its job chains with two and three shards too. No run used NFS or Lustre.

## Numbered files

The hash left eight shares of a run of 1.15 GB between 120 and 166 MB, and the largest share sets the time. These figures are from a simulation of the rule alone: the largest share over the mean,
as a median of 20 to 60 seeds. The run is that of `bench/hosts`, and the series has 100 files of 6 MiB on eight shards.

| Rule | Run, 4 shards | Run, 8 shards | Series with strides 1, 2, 5, 10, 20, 50, 100, 200, 500 and 1,000 | Worst stride below 400 |
|---|---|---|---|---|
| A hash of the path | 1.07 | 1.14 | 1.28 to 1.52 | 1.76 |
| The same, with pieces from 2 MiB; from 1 MiB | 1.06; 1.03 | 1.07; 1.03 | | |
| The last number turns the hash of the rest by the golden ratio | 1.05 | 1.08 | 1.04 to 1.28 | 6.5 |
| **The same, with the digits read in base 11** | 1.03 | 1.08 | 1.12 to 1.20 | 2.4 |

Smaller pieces balance this small run best, but each file of a few MiB in a large one would pay for them with more extents, a join and its MD5. In base 10, a stride of 144 is nearly a whole
turn, and puts long series on one shard. Carries in another base break that up. The transfer itself was not timed again.
