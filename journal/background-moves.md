# Moving replicas off the fast sites

This was built together with a rewrite of repair's pacer, and [neither was kept](#the-pacer-that-came-with-it). The code is not in the history, so the commands below no longer run.

**Problem.** Uploads prefer fast sites, so in a pool that is 80% full the free space ends up behind the slowest links.

**Built.** A move is a displacement like those that make room for repair, at the lowest priority. So it adds before it trims, and passes the same checked removal.
It goes from a depot with less than a third free to a site that is at most half as fast and would be full later. Both must be idle. Replicas only move to slower
sites, so the rule ends. An extent's oldest replica never moves, so every export keeps one. No other rule was built, and the thresholds were not tuned.

## Simulation

`go test ./internal/manager/reconcile -run Turnover -turnover-runs 60 -v` runs the real planner on the forty sites' rates, with equal capacities and one seed. Uploads are a model:
each replica goes to the downlink that would finish it first. A run of 5 GiB takes 12.3 s in an empty pool. Cells are the mean (worst) seconds of 60 runs at 80%.

| Idle time for each second of uploads | A fifth of the data turns over | All of it does |
|---|---|---|
| None, so no moves | 81.8 (81.8) | 30.9 (81.8) |
| 1 s | 16.3 (30.7) | 29.4 (54.7) |
| 10 s | 16.0 (17.3) | 18.7 (72.7) |

F6 asks for 14.1 s, and is missed. In the first column more idle time gains nothing, so the rule is the limit, probably because each site keeps a tenth free, which
is half of all free space. In the second the links are. To hold 80%, the 20 slow sites must take 14/32 of each run's 960 replicas, which takes their links 35 s. So no rule gets
below 17.8 s when they are idle half of the time.

No move has been timed on real links. A depot forgets its rate after an idle hour, and a site without a rate neither gives nor takes replicas.

## The pacer that came with it

A site's window followed the link rate that its depots report, targets were chosen as for uploads, `link.Health` replaced four failure tables, and one schedule replaced
two token buckets for each site. The changes were measured only together, with `bench/repair` on an idle 8-core virtual machine.

| Work | Before | After |
|---|---|---|
| `-sites 9 -mbit 100 -size 2000MB -repair-window 40s`, % of the links | 65, 65, 66 | 68, 66, 66 |
| With `-loss 0.001` | 65 | 68 |
| With `-rtt 2ms` | | 70 |
| `-sites 12 -users -size 600MB`, % of the users' rate. The deadline needs 13 to 14% of the links | 94 | 89 |
| `-sites 12 -users -size 250MB -repair-window 3m`. It needs 4% | | 69 |
| The same, both at once on a busy 32-core machine | 87 | 73 |

So repair was no faster and users lost more. Delay is not what limits repair: the sites sent 1.09 times the lost bytes, and they hold unequal shares, so that four uplinks were 80 to 89% full
and one 29%. In the last two rows the users' trash probably filled the small pool; that was not checked.
