# Admission, and making room for repair

**Problem.** The first release lost acknowledged files in pools that it had itself filled. It kept room for the loss of one site, the
fullest, and counted that site's bytes as one replica that could go anywhere. With three sites of 200 MB and four of 20 MB, up to 103
of 160 extents stayed below k after one large site died. An augment was checked against the sum of free bytes, outside the state
machine, and its replicas never gave way. An upload that had lost its reservation took it back unchecked.

## The rule

| Option | Result |
|---|---|
| Check the actual placement: for each set of lost sites, a flow from damaged extents to free space | Not built. It needs the bytes of every combination of sites in the state machine (9,880 for 40 sites) and 780 flows a request, and its answer depends on placements that clients have yet to choose |
| Check capacities only, and have the reconciler reach any feasible placement | Chosen. With divisible bytes, feasibility is the Gale-Ryser condition, and the worst loss is that of the largest sites. The state is one sum per (k, target) |

The rule agrees with a max-flow oracle that tries every set of lost sites, in all 1,500 random cases of `TestRuleMatchesMaxFlow`.

- **Reservations.** A client used to lower its reservation when a depot had the bytes. Until they were registered and a heartbeat had
  arrived, they counted nowhere. Now the state machine moves bytes from the reservation to the ledger in one command.
- **A wrong guess.** Concurrent puts exceeded the limit on the first release, and I took that for a race. The first test of it passed there. The cause was
  the choice of the fullest site: once that is a small one, the large site counts as a survivor.
- **Which k.** Taking the losses from each file's own k would let one byte at k = 6 cut a 12-site pool from 10/12 to 7/12 for
  everyone. The cluster's k caps them.
- **Slack.** Tracking the largest stored extent would be exact, but a request's extent size is unknown when it is admitted. A fixed
  share of each depot, which clients also respect, needs no state. It costs 0.003% of a 2 TB depot.

## Making room

A blocked copy is an unsaturated source in a flow network, and room is an augmenting path: evict a replica above k, or move one to a
site that lacks it, perhaps after making room there. One move is not always enough. If E is at t and u, X at s and t, and only t has
space, then something must move from u to t before X can move from s to u and E can go to s.

A pass plans only the last step of each path, so no state about paths survives it, and a new leader simply starts again. A move or
eviction is a temporary policy, so it uses the ordinary copy and the ordinary checked removal. Three details keep it from cycling:

- Space that was freed for a repair is reserved, or the evicted replica would be copied straight back.
- A depot is vacated only if that yields room for a whole extent. Otherwise small extents trade places for ever.
- Beyond the first step, nothing moves to a site that the search has found full.

`simulation_test.go` runs the rule and these decisions together, with every open choice made at random. With extents of one size, repair
succeeds exactly when the oracle finds a placement, also beyond the admitted losses, and for drains and lowered capacities. It passed
once with 20 times its seeds (16,900 clusters).

## Making room within W

The simulation has no clock. The fault run, with W = 20 s and pools at their limit, showed that the room came too late in several
seeds. These causes were found in its logs and fixed together, so what each gains alone was not measured:

| Cause | Change |
|---|---|
| Every round gave the last heartbeat's free space away again. The refusals doubled the target's backoff, so new room lay unused | Running and unreported copies stay charged, and a refusal for space does not grow the backoff |
| A shortage was noticed only once the last free byte was gone | A scan compares all needed copies with the free space, so room is made while the first copies run |
| Each purge of a nearly empty trash was waited for, about 4 s | Only a purge that got all that it asked for is waited for |
| Copies that a deposed leader never listed held their space for L, up to 43 W | A copy has a lease of 2 T until it is listed |
| A site that sent heartbeats but accepted no connection was the only one with space, and held many extents in stalled copies | It gets one copy at a time, and replicas that depend on it are displaced last |
| Each group of copies read a depot's index from the start, so one pass over 30 sites took 7.8 s on a loaded machine | The searches of a pass share one scan of each depot |
| Corrupt replicas stayed until k was met, and filled the only site that could take their replacements | They are delisted first in that case |

After those, 3 of 26 runs on idle 4-core machines still missed W, by 1 to 17 extents. Their logs show room being made in rounds of 3 to
6 s, each too small. Seed 179 had four rounds of about 2,000 displacements. These causes were again fixed together:

| Cause | Change |
|---|---|
| A finished displacement counted as space to come for 2.5 s, also after its depot had reported it and copies had used it | It counts only as far as the depot still reports unlisted bytes |
| An extent on its last replica was planned one copy's room | All copies up to k are planned |
| Each depot's remainder below one extent counted as room | Only whole extents count |
| Replicas were taken in index order, so thousands of 2 KiB files were moved while 300 KiB replicas above k stayed | Each page of the index is sorted: evictions first, then by length |
| Uploads took part of exactly enough room | A margin of a quarter |
| A repair counted on moves for augments, which run after it; planning those could also hold up the room maker | They are dropped, and their scans end, while a repair is short |
| Evictions shared jobs with ordinary trims, and both waited 5 s for a site that accepted no connection | Evictions have their own jobs, and the leader's probes penalize a site before any request does |
| Pacing to 3W/4 left 5 s for a shortage that the last copies revealed | W/4 while space is short |

With those, 28 of 30 runs passed. Seed 15 failed two of three: a partition took 4 s to detect, the wait of W/8 followed, and "evictions
first" then chose 3,863 displacements in a pool with 8,000 files of 2 KiB, which took four busy cores 9 s to plan and run. So the wait now
counts from the missed heartbeat, and an eviction is preferred only to the move of an extent up to eight times as long.

Keeping uploads off the reserved sites was considered and not built: clients place from a cached directory, and were admitted to that space.

## Evicting from many sites

Seed 15 still missed W. My first guess was a slow planner, since a pass took 6 to 13 s. It had used only 0.8 s of CPU, on four cores that 53 nodes and
the clients kept busy. A histogram of the planned displacements showed the larger cause: about 100 extents of 300 KiB gave nine tenths of the bytes, and
1,600 to 3,700 small files the rest, although the large extents had up to 13 replicas above k.

| Cause | Change |
|---|---|
| An extent had one displacement at a time | It may be evicted from any number of sites in one pass, down to k |
| An extent with a replica at a silent site was never displaced, because all survivors were re-read | An eviction re-reads k survivors, which is what the catalog requires, and prefers sites that answer |
| The sort computed each weight at every comparison (0.43 s of the 0.8), and every replica's read key was derived | Weights are computed once, from stored fields, and only chosen extents are resolved |
| A purge of 5,000 bytes, for the first sign of the shortage, was waited for after the shortage had grown to 35 MB | A shortage that has outgrown its purge does not wait |
| A copy to a silent site held its extent for the 5 s of its stall, across the end of the window | That extent may be copied elsewhere meanwhile |

The first four were made together. With them a pass took 0.3 to 1.3 s, the first one planned 526 to 1,074 displacements for 58 to 66 MB, and three of four
runs passed; the fourth missed by the one extent of the last row. With all five, two runs had finished the repair about 12 and 15 s into the window of 20 s.
All ran on four cores of a shared machine.

A scan counts copies in flight as still needed while their space is already in use, so a second pass may evict more than is necessary: 50 MB in
one run. That costs only the later copies back, and was left, because an estimate that is too low costs another round.

## Allocations of a rolled-back disk

| Option | Result |
|---|---|
| Keep the rows of the free queue for L, and send them again when a depot restarts | Not built. Safe by construction, but the catalog keeps every freed key for L, and each new leader repeats them all |
| Free every unlisted allocation | Wrong: running uploads and copies, and direct users, are unlisted too |
| Free those whose tag proves that they cannot be listed | Chosen. It keeps no state, and costs nothing until a repair is short. A copy's tag holds its initial lease, and only a listed copy is extended |

One race remains. `RefreshAll`, during the hold after a catalog restore, extends a copy that is in flight. If the hold is released and the
copy freed between its confirmation and its commit, it is listed but absent, and the next sweep has it replaced.

## Found on the way

- A drain never ended if a file had as many replicas as there were sites, or if only an excluded site could take the copy.
- Work that nothing can be done about, such as a pin to a site that is down, was queued and dropped without rest. A scan now finds out
  whether a copy has a target, and otherwise waits for the depots to change.
- A site that could not connect outward kept its replicas for three repair windows. The first guess was the one-minute penalty of a
  failed source, which matches that time. A run with nftables showed another cause: without heartbeats the depots went offline, but each
  renewal proved them reachable and restarted the wait. A granted lease now stands in for heartbeats only once per silence.
