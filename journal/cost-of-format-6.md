# What the fixes of format 6 cost

## Time

One idle machine with 32 cores, four sites of one depot, and new random data in each run. The two builds alternated, and every download was compared with its source. Each cell has three runs in order, in ms.

| Command | c67f7504 | 97bb6807 |
|---|---|---|
| `put` of 1 GiB | 3,452; 1,373; 1,405 | 1,267; 1,261; 1,279 |
| `get` of that | 2,882; 456; 396 | 375; 390; 358 |
| `put` of 20,000 files of 4 KiB | 1,566; 1,301; 1,347 | 1,228; 1,334; 1,224 |
| `get` of those | 1,397; 2,645; 2,894 | 1,593; 2,575; 2,442 |
| `put` of them as 100 outputs | 2,289; 2,387; 2,099 | 2,051; 1,941; 2,006 |
| `get` of those | 1,439; 2,233; 2,245 | 1,583; 1,761; 1,433 |

No cost shows. No gain is claimed: the first run was cold, and the host took more time from the release's runs. Wide-area links, the mount, S3 and Python were not timed.

## Size and new bugs

The source grew by about 5,700 lines, against an aim of 4,000. The publication check, the purge and the depot quorum each needed more state than the cases that they replaced.

Testers (models) who read the fixes found 40 bugs in them, and those who read the fixes of these found 12 more. Most were of two kinds:

- A stricter rule refused ordinary use: a dead depot, a renamed directory, a lock file, a `close()` inside a block.
- The rule that relaxed it again inferred intent, from a moved file, a pause, a name or a stack frame, and reopened a part of the first bug.

The expiry of directories, Python's `close` and the names that a watch declares outside outputs each went through both steps, and still have known issues. They need a declared fact, or a smaller promise of the fix.
