# Signals and sources

## What follows an output under `next`

Groups were ordered by their newest write. An append to an old step, a sidecar, or a group without files then completed a half-written step.

| Option | Result |
|---|---|
| Only a higher counter counts | Safe, but the highest slot of a rolling checkpoint is never published before success |
| A lower counter counts if all its files are newer | An append to a step of one file still completes the half-written one, and so does a sidecar of a step whose source was removed |
| A lower counter counts if its file has not grown | A `touch` or an edit of an attribute completes it |
| **A lower counter counts if a known name of the same form is seen created again or truncated** | Chosen. A rewrite that fits between two scans is missed, which only delays a publication |
