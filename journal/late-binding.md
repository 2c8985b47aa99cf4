# Large extents, pulled and bound late

## Problem

On 40 machines, 20 writers took 32 s against a bound of 14.6 s, and cut their files into 1,100 extents per GiB. Plain TCP moves the same
volume there in 20.8 to 24.0 s. Choosing sites by queued transfers over rate, with nothing else changed, gave 25.2 to 27.3 s.

## Design

A depot fills an allocation by block ranges. The state of a fill is in memory and ends with its call, so the directory format is unchanged and no
partial allocation needs a lease. The price is that an interrupt loses the open extents, so few are open. The first depot of a site, in an order
that all clients share, serves as the site's coordinator without an election. Independent delay-based windows were not built.

## Forty machines

`bench/sites writers`, in seconds: on a new cluster, and then again on the same one. Each cell is one run, and runs of one build differ by about 2 s,
so only the larger steps are certain. The machines were joined by software tunnels.

| Change | New | Again | Finding |
|---|---|---|---|
| First version | 30.0 | 34.6 | Sent bytes counted toward a link's rate. Socket buffers made 30 Mbit/s look like 380. A third of the offers met a full depot |
| Rates from received bytes; depots report free space | 26.9 | | Rates within about 20%. Fast links idle for the first seconds |
| The same with a window of 0.8 s instead of 1.5 | 32.8 | | A window that follows a writer's own rate traps it at a low rate |
| The same with 1.5 s, and 8 streams for each pull; with 4 | 26.4; 27.7 | | The median writer went from 24.8 s to 22.7 and 22.2 |
| Window of 3 s | 26.8 | 23.5 | |
| Instead, a large first window, and more weight and queue for fast sites | 25.8 | 23.2 | |
| The last hop starts at once, not 2 s before its source ends; window of 2 s | 25.2 | 22.8 | No loss, so the delay was deleted |
| Window grows with the pool's queues; eager duplicates | 23.6 | 23.3 | Traffic rose from 1.06 to 1.12 times the least |
| The same without the limit of 8 streams | 29.8 | 25.7 | The oldest pull put all of a depot's streams on one slow source |
| The same, and the last hop may also pull from the writer | 26.1 | 25.0 | Dropped |
| Duplicates by recent rate; only sites within twice the best time | 22.5 | 23.0 | Traffic 1.06. A followed run went from 47 s to 40 s, since slow sites no longer feed followers |
| No duplicate in slow start; bound on a depot's extra streams | 22.4 | | |

That is the speed of plain TCP on these machines. The target of 19 s is beyond that control.

## Simulation

`go test ./internal/transfer/upload/replicate -run SimulatedNetworks -networks 20 -v` runs the real schedulers, placement and admission on max-min fair links.
It found two faults before any machine did. Without an outbound queue, relays starved slow writers: long runs went from 42% to 79% of the bound with it and
longer queues. Duplicates pulled from the same slow relay as their original: 79% to 87%. It has no socket buffers and no congestion collapse, so it also
recommended measuring sent bytes (64% to 77% on a new cluster), which was the worst mistake on real machines.

Before [the last fix](#a-rate-that-confirmed-itself), runs six times as long as those of `writers` reach 89% of the bound on the forty sites, and 75 to 94% (median 83%) on 20 drawn
networks with links a hundredfold apart. Short runs on those reach a median of 63% on a new cluster, and 77% (worst 36%) afterwards. There is no random loss.

## Lone writers

`bench/links` on virtual machines of 6 or 8 cores, whose speeds differ, in seconds for `put`:

| Scenario | 19b02c2 | First version | Last measured | Cause of the first figure |
|---|---|---|---|---|
| `lossy`, scale 0.6 | 40.7 | | 41.0, 41.2 | |
| `unequal`, scale 0.3 | 25.5 | 47.5 | 29.4, 38.9 | Slow sites filled the window before they had a rate |
| `unequal`, scale 0.2, six pairs | 17.2 to 22.2 | | 18.6 to 22.6 | |
| `new-process`, 100 MiB | 3.0 to 3.2 | 4.9 | 3.3 to 4.0 | Refusals caused by the writer's own burst, and duplicates during slow start |
| `fast`, scale 0.2 to 0.25, bound by CPU | 8.2 to 10.2 | 19.4 | 10.9, 14.2 | Hundreds of new connections |
| `outputs-depots`, delivery | 28.5 to 39.3 | 40.0 | 31.6 to 32.8 | Slow start after idle time, and the slowest stream of each command |

At first the client's own writes were paced only by its stream limit. That opened 30 extents and sent 9 to 20% of the bytes twice. Smaller requests for
small pulls, and larger batches of small files, gained nothing measurable.

## A rate that confirmed itself

`TestWritersUseMostOfAllLinks` failed 14 of 82 runs, with 63 to 67% of the bound instead of 80 to 85%. The two fast writers are then late, with 11 extents open
at fast sites, so it is not a tail at a slow site. None of these cured it:

| Change | Failures |
|---|---|
| A hop whose upstream is complete may be late | 10 of 50 |
| `maxLagFactor` of 8 | 20 of 75 |
| Eager duplicates only once the queue is empty | 12 of 76 |
| A late depot is not avoided | 10 of 77 |

A trace of each link's traffic, queue and reported rate showed the cause. In the bad runs, one 400 Mbit/s site happened to pull its first extents from slow or busy
sources, and measured 60 to 70 Mbit/s. Placement scaled a site's weight and its queue, in seconds, by the square root of its rate over the highest rate. So that site held two to four
transfers, each limited by its share of the *source's* link, and it measured 70 to 100 Mbit/s for the whole run. The fast writers then relayed each other's replicas in its place.
That relaying, which was the next guess, was only the symptom.

While sources are the limit, a site's rate is proportional to its queue. The estimate can rise only if the site may queue as many seconds as the others. The factor was therefore deleted:

| Factor removed from | Runs | Worst | Median |
|---|---|---|---|
| Nothing | 40 | 64% | 82% |
| The limit on the queue | 60 | 76% | 84% |
| That, and the upload's own share of a queue | 60 | 77% | 83% |
| That limit, and the weight | 60 | 79% | 84% |
| All three | 60 | 79% | 84% |

The test then passed 500 of 500 runs. The same fault had held back the larger simulations. Each network was run once:

| Share of the bound | With the factor | Without |
|---|---|---|
| 10 drawn networks, long runs: median (worst) | 82% (78%) | 89.5% (85%) |
| The same, short runs on a new cluster | 69% (59%) | 67% (57%) |
| The same, short runs afterwards | 80% (64%) | 82% (64%) |
| Forty sites, long runs, two seeds | 89%, 90% | 91%, 92% |
| A lone writer's short run on a new cluster, two seeds | 93%, 93% | 90%, 89% |

The change has not been measured on forty machines, where the factor was introduced together with a larger first window.

## Extents in a pool that is full of trash

The extent size followed the depots' free space, which excludes trash. On five depots of 128 MiB, a file of 10 MiB that was saved and removed 40 times got 20 to 10,240 extents
from the 22nd time on, instead of 3. A sixteenth of each depot now counts as free, and that file gets 20. Its `put` still takes up to 6 s, against 0.1 s in an empty pool, probably waiting for a purge.
Two options were rejected without being built. The directory has no trash bytes for each depot, and a size from the capacity alone would shrink the extents of small, empty depots too.

## CPU on one machine

A put of 4 GiB over loopback to tmpfs takes 15 CPU seconds per GB, against 11.7 for 19b02c2. In a profile of all processes during a put and a get of 2 GiB on a busy
machine, system calls took 31 of 55 s. The fills' file writes took 11.6 s, socket writes 10.1 s, AES-GCM 5.3 s and block hashes 1.9 s.

Several streams write to one file, so the guess was that they spin on its inode lock. That was wrong. With an exclusive mutex for each fill, three alternating runs of
`bench/deliver -workload large` on an idle 32-core machine gave 1,348 to 1,459 MB/s instead of 1,563 to 1,628, and 15.6 to 15.8 s/GB instead of 14.8 to 15.3.
It was dropped. A [later profile](depot-data-path.md#fills-and-pulls) did find the spinning, and fewer streams for each file cured what the mutex had not.
