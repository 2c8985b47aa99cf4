# How much of the upload is duplication

## The problem

`internal/transfer/upload` had 14,422 lines, and the aim was 11,435 with every documented behaviour, safety check and test kept.
The guess was that puts, watches, outputs, shards, streams and imports had parallel paths that one pipeline could replace.

**That guess was mostly wrong.** Puts, watches, outputs, parts and shards already shared their compare, declare, send, publish and remove stages.
A watch adds only its scan and its queues. What was written twice came to about 350 lines.

## What was merged

| Change | Lines |
|---|---|
| An import keeps one record for each entry, in place of four maps. It, the passes and the watch share the helpers for names, batched status requests and concurrent updates | −200 |
| One removal for files and directories; one cache of process scans, progress count and set of sent notices; tasks and candidates pass the later stages without wrappers. About 40 of these lines are the headers of merged files | −153 |
| The fixes in [shards.md](shards.md#a-shard-that-has-left-no-trace) | +70 |

An import of a new tree now holds about 200 bytes for each entry, where it held only names. `bench/trees -files 20000` on two cores of a loaded machine, with everything on tmpfs:
`put` took 4.86 (7.08) s after both changes and 5.26 (5.35) s before; median (worst) of five, alternating. A series of three had 4.94 (5.33) and 4.76 (5.06).
The `put` of `bench/deliver -size 256MiB -sites 4 -depots-per-site 1` took 1.68 (2.19) and 1.88 (2.57) s. Neither difference exceeds the noise.

## What was not merged

These were weighed from the code, and not built. The savings are estimates.

| Option | Saving | Why not |
|---|---|---|
| A watch runs passes over the paths that are due | 100 | A pass owns the table of outputs, the marks and the results. Passes that overlap need locks on all three, and a pass reports the failures that a watch retries |
| Shards become parts | None | [The reasons](shards.md#when-a-put-is-complete) stand. The races were about shards that had left no record, which parts would have too |
| An import goes through a put's pipeline | 150 | The stages read inodes, ctimes and writers throughout, so each would need a second branch |
| A file is sent through a stream's buffers | 300 | Its extents would be read one after another, and a full memory would stop the transfer, where it now costs a second read |
| Only snapshots, for all files without trusted times | 150 | Every file on tmpfs would be read twice before its first byte leaves |
| The scanner has one flat map of paths | 50 | Whether an output is saved would need a walk in each scan |
| `procfs` reads the mappings | 10 | It collapses the white space in paths |

The rest is one mechanism for each promise, so a smaller package needs fewer promises. `replicate` and `session` have 4,500 lines, and are needed by every upload. The separable features are:

| Feature | Lines |
|---|---|
| `put --shard` | 450 |
| MD5s of large files and streams, which the gateway can also compute | 200 |
| One read of a source, by its cache and the kernel's proof on tmpfs | 300 |
| `--part` | 200 |
| Shared sessions of short streams | 200 |
| The two rounds that a small `put` saves by an optimistic opening and a closing commit | 150 |
| A watch's suggested flags | 120 |

All of these together are 1,600 lines, so the aim is out of reach even then.

## A second reading, for a redesign

`upload`, `localsource` and `session` had 11,822 lines, and had to reach about 9,100. Another reading of all of them looked for state that could be read again, proofs that are made twice, and plumbing that a library has.
They now have 11,660. About 100 lines moved to the public option types, about 85 came with three fixes, and about 145 went, 35 of them as the headers of merged files:

- Shared and other sessions wait for their updates, and fail, along one path.
- A diversion registers its file by a commit without attributes, as a shard's piece does.
- Seals, checks of contents and the manager's confirmations lost their wrapper types.
- Imports, copies and batches open their sessions through one function.

These were weighed from the code, and not built:

| Option | Saving | Why not |
|---|---|---|
| A watch is a series of passes that never overlap | 300 | No scan would run during a transfer, so ages would start late. Each pass would leave the link idle for the rounds of its commits and seals |
| The second read replaces snapshots | 100 | It proves the first bytes of a version, but not its length. Only a read that reaches the end does that for a file that is rewritten in place |
| One check for writers before a removal, not three | 15 | Only the last, under the hidden name, is the proof. The others keep a busy file from being marked as an only copy, and from being renamed under its writer |
| A watch reads its outputs' state from the catalog | 100 | Its idle cost would grow with its outputs. Each stage already checks again, so what it remembers only saves work |
| Small files go through the cache and the background MD5 | 60 | Each file in flight would keep a page of 256 KiB until its commit |
| One queue for updates, probes and the stages of a watch | 20 | They differ in pacing, cancellation and how a batch is cut, so it would be mostly hooks |

What would have to go for 9,100 lines is more than every optional feature. The counts are estimates from the files that serve only that feature:

| Feature | Lines |
|---|---|
| The seven above | 1,600 |
| `import` | 370 |
| Appends, and the resumption of a file | 220 |
| `--dry-run`, batches, and the notices of other uploads | 210 |
| **Together** | **2,400**, of the 2,560 that are needed |
| Or instead: `--watch` with its scanner, and `--remove-source` | 1,400 and 1,100 |

## A subset of an unfinished tree

A watch never took an unfinished tree for a published output, so that it would publish it. It then also published what was left of a source that an earlier job had saved and removed, down to empty
directories. The catalog's check for subsets covers only published outputs. A source with fewer entries than the unfinished tree, all of them saved, is now no new version. Parts are exempt, since each is a subset.

## Why the check before a seal grows with the output

The catalog publishes with one command. Before that, the client reads the status of each file, and compares it with the staged one. Invariant 14 requires it: a write in place changes no
directory, and a poll sees an old file only in its turn, so nothing smaller than all files' status shows that the staged version is the signalled one. A digest of the staged
fingerprints in the catalog would replace the requests, but neither those calls of `stat` nor the hashing of files without trusted times.

From the marker to the publication of 30,000 staged files took 1.41 (1.51) s; median (worst) of three, on ext4 and two cores of a loaded machine. Skipping the lookups below an absent
published path gave 1.00 (1.11) s for 13 more lines. The ranges overlap and the cost stays linear, so it was not kept. After a rename, one run took 5.5 s, because the scanner then finds, opens and compares each file under its new name.
