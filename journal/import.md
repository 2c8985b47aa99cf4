# Import

**Missing extents.** A file failed at its first unreadable extent, so only that one was named. The other extents are now still
copied. That finds every missing one with no separate check, and a repeated `import` keeps what was registered.

**Repeats.** A portable exNode can only be read in order, so a repeated `import` first indexes it by a hash of each entry's path
and digests. It then shares the comparison and the depot checks of a [repeated put](put-rerun.md). For tiny files that saves
space but no time: 13.1 s against 11.4 s for the first import, in one run.

**Tiny files.** Each replica took its own copy request, and batches split by source and by the sites already held. A copy now
forwards down a chain, as a store does. A retry still has one target, because a copy reports no progress per hop. The totals
come from the validation pass, which saves one of three passes over the file. The two changes were only measured together.

Seconds for 200,000 files of 100 bytes, 20 sites with 40 depots on tmpfs, 16 cores; three alternating runs:

| | `put` | `import` | Client's user CPU in `import` |
|---|---|---|---|
| Before | 6.3, 6.8, 7.0 | 22.7, 22.2, 19.9 | 45, 42, 39 |
| After | 6.9, 7.0, 7.2 | 14.0, 13.7, 14.8 | 26, 26, 28 |

With 6 sites the gain is smaller: 15.2 s before, 14.0 and 12.3 s after. An earlier report of 50 s was not reproduced.

About 3 s of the remaining gap is the validation of the whole file before anything is copied. Decoding JSON on one goroutine also
dominates the profile of the second pass, but decoding small files in parallel there gave 11.4 s against a `put` of 5.8 and 6.5 s,
the same ratio as without it, and was removed.

**Batches with lost extents.** `import --timeout 10s` never ended if some files of a batch had lost all their depots. The first guess was that such a batch always has a hop, and so is never split.
A trace showed the cause: the client cancelled each stalled pull after 3.3 s, and the depot would have named the failed items after 5 s. Both now use one timeout, and the client waits for the depot's response.
