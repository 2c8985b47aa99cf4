# Repair of millions of small replicas

**Problem.** With 4.4 million small replicas lost, the leader reached 4.7 GiB, repair listed 5,900 a second, and `status` showed "8,192" for minutes.
Copies ran ahead of their commits without a bound, and every manager kept and sorted every damaged file.

**Design.**

- **Copies wait for the catalog.** At most 32,768 are unlisted, and 8,192 are in the log, where users' commands wait too.
  Holding a link's window until the commit was not built: the sync, the confirmation and the commit take four round trips, in which the link would be idle.
- **A survey merges the indexes** of the affected depots and the unsettled set. So the tables are read in one pass, a file's extents are adjacent, and no map of files is needed.
  Up to half of the cores read them. It keeps the 262,144 worst files; `status --files` continues with a survey for each so many, and the dashboard's sums are then lower bounds.
- **The queue is a B-tree** of 524,288 tasks. The sorted slice was moved once for each finished batch. The next scan starts when half of the queue is gone, not when it is empty.
- **Adding and removing replicas prefetches** its rows, as saving files does.
- **Lost replicas are delisted after the repair,** unless their depot is being drained.

## Figures

`go run ./bench/catalog -managers 3 -sites 6 -depots 2 -count N -repair-window W ingest repair`, with real depots, files of 64 bytes, and data in memory.

| Build | Replicas | Load average | Exact count | Listed a second | Apply time for each | Peak memory |
|---|---|---|---|---|---|---|
| Without the prefetch, and with removals meanwhile (a drain) | 450,000 | 250 | 2.5 s | 6,600 | 86 µs | 1,062 MiB |
| All | 450,000 | 130 | 1.2 s | 23,200 | 16 µs | 1,053 MiB |
| All | 4,400,000 | 250 to 360 | 15.1 s | 8,500 | 35 µs | 1,111 MiB |
| c3341c25, on 32 idle cores | 4,400,000 | | **7.6 s** | **20,500** | 19 µs | 1,208 MiB |

Each is one run, and the first three had a shared machine. The third preceded the wait for all of a site's depots to fail before a survey starts.
The prefetch and the postponed removals were not measured apart. The slower large repair was blamed on scans, which pass over the extents that are already repaired, but the idle machine shows that it was the load.
Because of those scans, the first `status` late in such a repair shows a lower bound of zero until the count has finished.
