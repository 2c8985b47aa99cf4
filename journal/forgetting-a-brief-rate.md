# Forgetting a rate that was measured only briefly

## Problem

A site's rate is the most that it has received in a second, so a first fill that waits for its source makes it seem slow. It then gets nothing, and reported that rate for an hour.
[Long uploads probe](extents-in-order.md#a-site-that-seems-slow-gets-too-little-to-show-more), but short ones cannot wait for a slow site. They left a site almost empty in 5 of 17 runs of [`bench/repair`](repair-balance.md).

## Options

| Option | Verdict |
|---|---|
| Each short upload tries an idle slow site with some probability | Not built. The cost never falls, because no upload knows of the earlier trials |
| Count only the time in which the site's link has a queue | Not built. A pull's probes cannot tell its own link from its source's, and a policer shows no queue |
| A depot forgets an idle rate after the square of the seconds that it was measured, and at most an hour | Chosen. One second of evidence lasts one second, and each trial of a slow link postpones the next |

## Results

| Work | Before | After |
|---|---|---|
| Simulated, 60 uploads of 32 MiB: bytes at a site whose first fill took 1.5 s, where 40% is its share | 0 | Over 20% |
| Simulated, 100 such uploads beside a site with a hundredth of the rate, against 32.7 s without it | One trial, about 3 s | 38.7 s |
| The save of `bench/repair -sites 9 -size 900MB`, alternately, on busy cores: runs with a site under a tenth of its usual bytes | 2 of 12 | 0 of 12. In one, two sites had a quarter and a half |

A site that has received only from slow writers for a minute still keeps that rate for an hour, unless a long upload probes it.
