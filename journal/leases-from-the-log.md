# Renewal without sweeps for uploads (M3)

## Problem

Saving 12 million replicas caused 755 million renewals while none was due. Each command left one confirmation for each depot, which the other managers
had to poll. A depot was swept whole at 512 of them, or when one was 2 s late. [The log](leases-in-the-log.md) already had the same leases, but only for reports.

## Design

Every manager takes a new replica's lease from the command, on its apply thread. Confirmations are no longer exchanged, so the polls do not grow with the
commands or with the depots that each one touches. Repair's commands state their lease too.

| Question | Options | Choice |
|---|---|---|
| Memory | One minimum since the last sweep | Wrong. A sweep that began before the latest save cannot clear it, so under steady ingest it stays old and sweeps follow each other |
| | Merge older ranges pairwise | The same, because the oldest range spans nearly the whole period |
| | **33 ranges; merge the two that span the least time** | A sweep that ends inside a range advances the next by at most 1/16 of a period |
| A replica whose depot did not confirm it in time, or whose proposer's clock is unknown | Sweep the depot | A hedged or slow replica is normal, so uploads would still cause sweeps |
| | Each manager refreshes those keys, with no gossip | A manager that cannot reach the depot would report it as overdue, though the others have renewed it |
| | **The first rank refreshes those keys, and offers one bound for all since the sweep** | Over 32,768 such keys on one depot still cause a sweep |
| A restarted manager | Sweep every depot that has had a save since its last sweep | A rolling restart would sweep the pool five times |
| | **The same bound, in its first poll** | No sweep |

The cost is precision: a replica's reported lease is the least of its range, and on a restarted manager the least since the sweep. Both are above 2L/3.

## Figures

| `go run ./bench/scale ingest`, three cores, one run each | Before | Now |
|---|---|---|
| 1.2 million replicas on 12 depots (`-sites 6 -depots 12 -files 400000 -allocations 1200000`) | 7,656,675 renewals | 0 |
| 12 million replicas on 200 depots (`-depots 200 -files 400000`) | 755 million, in the release's own test with 12 depots | 23,700 |

At the smaller size the time did not change (101 and 100 s). The storm, at a tenth of its size and for 135 s, lapsed no lease. It left 0.45 L with users, paused depots and killed
managers, and 0.48 L with paused depots and one manager of five for 1.5 L (`-users=false -no-quorum`). Both preceded the placement that spreads over a site's depots.

The rejected options were reasoned about, not built. Announcing the start of a sweep was not built either: the only urgent sweeps left
follow the restart of a depot or of all managers.
