# Renewal scheme

## Problem

Five million allocations on one-hour leases need 1,400 renewals a second, and the test target is 60 times that. A renewal
that is late is a deletion, so the scheme must hold while depots stall and while the catalog has no quorum.

## Unit of work

Refresh requests sent one after another to one real depot on disk, client and depot in one process, on a busy machine. Three runs:

| Keys per request | Renewals/s | CPU s per million |
|---|---|---|
| 1 | 296 to 447 | 659 to 708 |
| 64 | 11,700 to 27,000 | 12.1 to 14.1 |
| 1,024 | 166,000 to 253,000 | 1.7 to 1.9 |
| 16,384 | 482,000 to 945,000 | 0.79 to 0.82 |

A request costs as much as about 900 keys. So a queue ordered by each allocation's deadline was not built: it would save keys
and spend requests, and it can back up. A sweep of a whole depot needs no state per allocation, and a late sweep costs the
same as a punctual one.

## Who sweeps

Real renewers and gossip against 200 simulated depots in simulated time (the fixture in `internal/manager/renewal/simulation_test.go`),
five managers, L = 60 s, all leases granted at the same moment:

| Variant | Sweeps per depot and L | Most sweeps in one second | Least lease left |
|---|---|---|---|
| No gossip: every manager sweeps everything | 11.4 | 224 | 0.67 L |
| Gossip, no jitter | 2.9 | 200 | 0.66 L |
| Gossip and jitter (chosen) | 3.4 | 27 | 0.67 L |
| One manager left, ranks L/15 apart | 2.3 | 50 | 0.39 L |
| One manager left, ranks L/30 apart (chosen) | 2.6 | 89 | 0.52 L |

Jitter costs 18% more sweeps and divides the peak by seven. The ranks were first spread over a whole L/3. In the storm
scenario that left 0.30, 0.25 and 0.27 L on the worst depot (three 10-minute runs on a busy machine, no lapse): rank 2 starts at 0.53 L, and the depot can then be paused for 0.25 L.
Halving the spacing (9158564) added no sweeps in the healthy simulation, and the storm then left 0.32 L on one machine
(tmpfs) and 0.33 L on eleven, one run each. In the latter the depots logged 162 expiry records. The catalog counted no lapse, so they
are probably copies that uploads abandoned on paused depots, but their IDs were not checked.

## Leases of new replicas

A sweep at revision R says nothing about replicas added later, and sweeping after every commit would cost the whole depot each
time. So each commit leaves one confirmation per depot, and managers exchange those too. They are never merged into ranges. At
512 of them the depot is swept, which bounds memory with no further mechanism.

## Wrong guesses

- **"Replicas up to R" is not "replicas added up to R".** A listing from a view at V < R applied the sweep at R to a replica
  that had been delisted in between, which the sweep had skipped. It overstated the lease by up to 1 s, in 5 of 20 fault-run
  seeds. The table's property test missed it because its model never delisted a replica. The table now keeps the previous bounds
  for older views (76f2b00).
- **Timeouts that double without regard to L.** With a 12 s timeout and a 3 s backoff after it, one request on a dead connection
  used up L/4, and a simulated outage of L/2 lost leases. The timeout now stops at max(L/10, 8 s), and backoff counts from the
  start of the attempt.
- **Counting a lapse when a sweep finds it.** After a power loss, a manager's catalog copy was minutes old. Its first sweep
  included replicas that had been freed on purpose, and it logged 19,127 lapses. Only the catalog counts lapses now.
- **Revisions only grow.** A restored catalog lists replicas that the old one had dropped, so bounds do not carry over an epoch.
- **A missing sample is an expiry.** The first storm run failed because a probed allocation disappeared, though the catalog
  counted no lapse and every extent was whole. Repair can replace a replica on a paused depot and then free it. The benchmark now
  compares the disappearance with the last deadline that the depot gave.

## Commits that a manager has not seen

A commit that was only in the logs of paused managers took effect when they resumed, after its leases had ended, and replaced a good file. The one
manager that still ran had renewed the old file and not the new one.

| Option | Result |
|---|---|
| Reject a commit from an earlier term | Not sound. If the leader pauses with its followers, the term need not change |
| Confirm each commit with a second entry | A round among the managers for every put, and the same pause can precede the second entry, unless the first has reached the survivor |
| Undo a commit whose replicas prove absent | The catalog does not know whether it was acknowledged. Undoing one that was would silently return old bytes |
| Renew unlisted allocations while the catalog is stalled | Chosen. It costs nothing while there is a quorum, and also covers acknowledged files and copies that a lagging survivor lacks |

A manager counts the catalog as stalled only if its peers report no new revision either. Otherwise one with a broken disk would keep all garbage
for weeks. The lease is 2 T and not L, because the reconciler takes a copy with a longer lease for one that has been listed, and may free it.

## Cost

At L = 60 s, sweeps were 7.5% of a manager's CPU profile, and the HTTP server, mostly heartbeats, 31%. Charging everything to
renewal gives 5.4 CPU s per million at L = 60 s, 2.4 at 10 s and 2.1 at 5 s, so the fixed costs dominate; see
[heartbeats](heartbeats.md). Five million allocations held at L = 5 s. At L = 3 s leases expired, while the cluster got 10 cores of
a machine whose load average rose above 200. The limit on a quiet machine was not found.

With heartbeats released in groups, three runs on 16 shared cores gave 4.67, 4.99 and 4.82 s per million at L = 60 s. The 5.4 s above
is from a quiet machine, so the two are not a controlled comparison. The goal of 3 s leaves 0.86 cores for 1,005 processes, and the empty cluster used 0.71.
