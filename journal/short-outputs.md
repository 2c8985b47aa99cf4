# Short outputs of a live run

## The problem

A `put` for each output of 48 MiB spends half of its time opening, in slow start and committing, and delivered 41% of a 500 Mbit/s link at 80 ms. A watch has one upload for
all outputs, and so should overlap those phases, but nobody had measured it. `go run ./bench/links watch` now renames 16 outputs into place at the link's rate,
for subscribers at two sites. The link needs 13.3 s, and the target (H6) is 19 s.

## Where the time goes

A trace of each stage, on two cores, with a quarter of the rate and of the sizes:

| Stage | Seconds |
|---|---|
| From the scan to the send stage | 0.7, and 1.3 for the first output's last file. Now 0.3 |
| From there to a file's commit | 2 for the first file, and then 3 to 6. Four or five outputs are in flight, and the last commit comes at 18 s |
| From the last commit to the publication | 0.6 to 0.8 on an idle link, and up to 4 behind other seals on a full one |
| From the last commit to the subscriber's name | 2.5 to 5. Its link is no faster than the writer's, so it never makes up for a burst of commits |

So the watch does overlap outputs. What remains is the latency of a batch through three sites, and that subscribers can fetch it only afterwards.

## Changes

| Change | Gain |
|---|---|
| Compare with the published and the staged version at once, send while the declarations are applied, and reserve for a batch in one request | 22.3 (23.5) s to 21.9 (22.3) s; median (worst) of three alternating runs at that scale. The three were not measured apart |
| Wake the scanner for a result, and seal batches side by side | Not built. At most 0.3 s of the last output's path |

Separate commands share nothing, and the `put` of a new tree already has the fewest rounds with the managers. Only more of them at once, or a watch, fill the link.
