# Staging and publishing outputs in the catalog

A watch saved each file at its final path, and marks said which directories were not whole. Versions could therefore mix, and the watch had to guess what belonged
together; see [the executions that no upload can tell apart](bugs/executions-that-no-upload-can-tell-apart.md). The catalog needed a place for a version that is saved but not
yet visible, and one command that makes it visible. The options below were weighed from the code. Only the chosen ones were built and measured.

## Where a version is staged

| Option | Verdict |
|---|---|
| A hidden root, like the trash | No path leads there, so saving, comparing, resuming, permissions, quotas and `mv` of the run would each need a second form |
| A sibling with a longer name | A name of 255 bytes has no room, and the final name could not be read from the path |
| A sibling directory, `DIR/.depotfs-staged-ID/NAME` | Chosen. The final path is the staged one without one element, and a client computes both without a request |

The cost is that directory totals, and so `du`, include staged data, and that listings have one more test for each entry.

`BenchmarkPublish` replaces a published output by another of the same size, in memory, on an AMD EPYC with a load average above 60, three times each:

| Files | Rows read and written | Time |
|---|---|---|
| 10 | 54 | 0.77 ms |
| 500,000 | 54 | 0.65 ms |

The old rule for a replaced tree searched up to a million entries for a receipt. Each directory now has a flag that the first receipt below it clears, so most
replacements search nothing. A tree without the flag is searched for 16,384 entries, and is kept if it has more.

## Parts

| Option | Verdict |
|---|---|
| All parts write one staged tree | No merge, but a header that every host writes differs while it grows, and a part could not withdraw a file without an owner for each entry |
| One tree for each part, merged by its seal | Chosen. The merge takes 2,048 entries a command. A part counts as sealed only once it is merged, so a kill in between is like a kill before |

Only the client knows that its source lacks an output, so it seals those as empty itself. The catalog does that only for a part that has succeeded and has not staged the name.
A tombstone remembers each name that all parts have sealed. Without it, one host could stage an output again after its `rm`, and the others would count as empty.

## Two watches

The first design took any request of the earlier attempt for proof that it is live. A killed client's last request can be committed after its successor has started,
which would have failed that successor for nothing. The proof is now a heartbeat which says that its client has seen the later attempt.

## Runs of the previous release

Its half-written outputs are at their final paths, and only their missing names mark them. Dropping those names would make them read as whole. Keeping them, as the first
version did, made the next job exit 6 for a `plt00004.temp` that nobody would ever complete, which a trial with the released binary showed at once. The closing now
renames each such output to `.NAME.~incomplete~`, by that release's own rule for what an output is.

A running watch of that release first had only its declarations refused. It went on saving into directories without marks, so the whole command is now refused.

## What the models found

`TestRunsFollowTheirModel` sends random requests to the catalog and to a model, with steps of 1, 3 and 2,048 entries.

| Finding | Cause |
|---|---|
| A merge ignored the conflict of a nested file, and deleted the directory that still held it | A shadowed `err` |
| The closing of a run could repeat one step forever | A step was charged before the comparison that it then had no room for |
| A part that was restarted after the closing found none of its outputs | Its upload lacked the attempt's staging version |

`TestWatchedRunsKeepTheirInvariants` runs real job chains while sites are killed.

| Finding | Cause |
|---|---|
| Each seed with parts exited 6: a part staged a published output again | The header that all hosts write had another host's receipt and time, so it was taken for a new file |
| A successful watch exited 1 and kept its sources, in 2 of 64 seeds | A site stopped during its last check, and a part that had succeeded could not send a file again |
| A part exited 1, in 2 of 160 seeds | Two parts sent their shared header again, and the second named the content that the first had replaced |
| A part exited 3, in 1 of 160 seeds | It repeated a seal just after another part had closed the run |
| A part reported a lost file, in 1 of 320 seeds | Another part had sent the same bytes again, which changed the content ID |

The closing also cleared the mark of a half-written file that had been moved out of the run. It now leaves everything outside the run's root.

## Checks of the whole feature

On d8742235, the guide's job chain delivered its run for seeds 2000 to 2049, as it had for 1000 to 1049 on 1ac96bdc.

Four alternating runs on an idle 32-core machine, with three sites on tmpfs and new random data; median (worst), in seconds:

| Work | baed4339 | d8742235 |
|---|---|---|
| 8 files of 128 MiB: `put`; `get` | 0.99 (1.89); 0.28 (0.78) | 0.99 (1.11); 0.25 (0.27) |
| 20,000 files of 1 KiB: `put`; `get` | 1.24 (1.44); 1.13 (1.21) | 1.23 (1.40); 1.14 (1.18) |
| The same with `put --atomic` | | 2.05 (2.14) |

The catalog's cost of publishing is constant, but the client's is not: it checks the output's files again before it seals. From the signal to the publication,
a tester measured 0.22 s for 10 files and 2.49 s for 20,000, at a load average of 215.
