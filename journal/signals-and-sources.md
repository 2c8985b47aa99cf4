# Signals and sources

## What follows an output under `next`

Groups were ordered by their newest write. An append to an old step, a sidecar, or a group without files then completed a half-written step.

| Option | Result |
|---|---|
| Only a higher counter counts | Safe, but the highest slot of a rolling checkpoint is never published before success |
| A lower counter counts if all its files are newer | An append to a step of one file still completes the half-written one, and so does a sidecar of a step whose source was removed |
| A lower counter counts if its file has not grown | A `touch` or an edit of an attribute completes it |
| **A lower counter counts if a known name of the same form is seen created again or truncated** | Chosen. A rewrite that fits between two scans is missed, which only delays a publication |

A rewrite to the same size between two scans stays open. A changed first extent would show it, but an append to an HDF5 file or an edit of an attribute changes that too, and would complete a half-written step.

## An inherited version with fewer files

| Option | Result |
|---|---|
| Fail | Every later job of the chain exits 6 |
| Declare it whole if no directory has changed after its newest file | An interrupted `cp -r` of the published version to scratch has the same times, and would replace the whole by a part |
| **Leave it incomplete, and close the run** | Chosen |

## The guide's flags

A model read each code's source. No real code was run.

| Code | What it does | Consequence |
|---|---|---|
| AMReX 2c15f2434b | Only `Amr::writePlotFileDoit` and `Amr::checkPoint` rename, and not with `async_out=1`. With it, the main thread writes the next `Header` while the previous data may still be queued | `rename` and `next` both have a condition |
| openPMD-api 617407d8 | Only the linear modes close an iteration when the next is accessed. WarpX's `CloseStep` leaves back-transformed iterations open | `next` has a condition |
| Athena++ 5756e631 | Writes each file in place, within one call. `NAME.final.rst` and the history have no counter, and are no outputs | `next` is safe |
| FLASH, from excerpts of `IO_output.F90` | Writes in place, and wraps the counter at `rolling_checkpoint` | `next` is safe, and must allow for a rewrite |
| zarr | Its caller chooses the order of the chunks | `next` has a condition |

The alternative for openPMD was to remove `next` outputs on a shared file system only at success. That would fill the scratch disk of every FLASH and Athena++ job, and still publish open iterations.

## When a watch declares a name

A close can keep a directory unfinished only if it has missing names, and a watch declared none before its last pass.

| Option | Result |
|---|---|
| Keep every directory of a killed attempt that its successor lacks | Each chain of jobs on separate disks ends with exit 6, although its directories are whole |
| Declare a file when it is sent | Misses the files that are younger than `--min-age` at the kill |
| Declare every file when it appears | A killed job's open log, with a name of its own, fails the guide's chain |
| **Below the root when it appears, and in the root when it is first sent** | Chosen |

## A watch that is restarted without `--attempt`

This stays open. A watch that is killed alone, and one that is killed with its job, leave the same files and are followed by the same commands.
An attempt derived from the parent process or the batch job would join the two in a script that retries its job, and publish a truncated output. So only `--attempt` says which it is.
