# The fault run, and proof that its checks can fail

**Problem.** The promises must be checked from outside. A manager's report of a replica or a lease is the thing under
test, so it cannot be the evidence.

## Choices

- **Evidence.** An observer reads an exNode, asks each listed depot itself, and reads the exNode again. Only a replica
  that is listed both times has to exist. Lapses come from the depots' expiry logs. The checker counts sites with its own
  code, not with `exnode.AssessHealth`.
- **Faults are real.** Signals, nftables rules, full tmpfs disks and flipped bytes, inside unprivileged namespaces. The one
  hook in the product is the wall-clock offset of the `faults` build tag, because Linux cannot give a process its own wall clock.
- **Outages are short or long, never in between.** A short one (up to L/4) excuses nothing. A long one (5L/4) excuses the
  leases on its own depots. An outage of about L would need an excuse that also hides real lapses.
- **The size identifies the content.** Every upload has a different size and bytes generated from it, so `stat` and `get`
  feed one register model for Porcupine.

## Breaking the product on purpose

Each change was built on its own, and run for 3 minutes with seeds 2 and 3. The figures are violations for each seed.

| Change | Checks that failed |
|---|---|
| Free a surplus replica before its removal is committed | listed replicas are never freed (51, 186) |
| Drop the site rule from placement and the health rule | saved means k sites (2,142 of 2,166 extents, 436 of 437), and the two checks of listed replicas; seed 3 lost six extents |
| Serve reads without the read barrier | changes are linearizable (27, 13 paths); versions never go back (1,634, 1,136); and the checks that use exNodes |
| Drop one site's sweeps for 15 s in every 30, and report success | no lease lapses (638, 514); leases are not overstated (12,899, 16,443); back at k within W (144, 3); listed replicas are never freed |
| Skip the block hash comparison in the reader | downloads are exact (30, 39) |

`TestEachCheckDetectsItsViolationAlone` does the same for every check, on small constructed histories.

## Wrong guesses

- The site and digest changes first **passed**. They had been built into the nodes only, and the clients run inside the
  harness, which was unchanged. A change to the client needs the harness rebuilt.
- With 16 clients that all sent every kind of request, the stale read produced 2 version violations in a minute and no
  linearizability violation. Augments and trims take far longer than reads, so few reads fell inside a fault. A third of
  the now 24 clients only read.

## What it found

14 of the first 35 seeds failed one check: a listing reported up to 1 s more lease than the depot had. Each case was a replica
that had been delisted just after the listing's snapshot was taken, so a newer sweep had skipped it. Excusing delisted
replicas would have been one line in the checker. The product was fixed instead: a sweep no longer applies to an older view.

Running the ordinary tests on twenty other machines found two faults that the development machine never showed. Their ephemeral ports
start at 16384, so outgoing connections took the ports of local clusters, which now stay below that. And two of five race runs crashed
inside the race detector, whose context for `testing/synctest` timers is shared between threads; CI runs those packages on one thread.

After seeds 1 to 40 had passed, seed 55 left one extent below k for 12.7 s, with W = 12 s. A source whose site could not connect
outwards was chosen again after a 5 s stall, because the failure is charged to the target. That is right for the replica's state and
wrong for the next choice, so the reconciler now prefers sources that have not just failed to reach a target.
Seeds 41 to 60 then passed, but the failure was rare before too (1 run in 60), so that is weak evidence. The preference applied only
among the sources whose links admitted another copy; [the reconciler's journal](reconciler.md#choosing-a-source) has the full fix.

## Silent depots

A depot that missed the observer's 500 ms timeout counted toward "saved", so a replica on a hung depot would have passed. Failing on
that timeout would turn load into violations. A longer timeout would slow the client that waits for the observation, and let more
replicas be excused as delisted. So only the silent depot is asked again, in the background. With `-config`, the faults are
unknown and the allowance remains.

## Drawing the cluster

**Problem.** The run passed on 8690089, although that commit loses files in several ways. Its cluster was eight equal
sites, nine tenths empty, with two standbys and only admins. Every fault was healed, and a `verify` before each check did the system's
work of finding damage.

### Choices

- **The seed draws the cluster and the data**: sites, capacities, leases, standbys, how full the pool is, the size of a tree, and whether
  other users add replicas. Surplus replicas are off in two seeds of three, so that a missed repair has few possible causes.
- **The planner knows what is promised.** It loses a site for good only if admission covers that loss, or if its own bound says that the
  data fits; otherwise it first replaces lost depots by empty ones. The bound is a closed formula, tested against greedy placement,
  and shares no code with admission. An excuse in the checker was the alternative, and would have hidden real misses in the same runs.
- **A lost site is recorded as a fault for 15 s only.** If it stayed one, it would excuse a replica on a dead depot for the rest of the run.
- **`verify` runs only after bit rot.** Deleted and truncated files must be found by the system.
- **Depots connect from a second address of their site.** The firewall can then cut depots from a manager and leave Raft alone.
- **W is 20 s, and not 12 s.** This was fixed before the first run: a lost site now holds up to ten times the bytes, and a leader takes 9 s
  to hand over at any W. The uniform cluster keeps 12 s.
- **The archive is observed once a window**, not twice a second, which for 25,000 replicas would be 12 million records a run.
- **Stricter than before:** a refused augment must change nothing; a replica behind a partition does not count as repaired; a 15 s outage
  excuses no lease on a depot whose L is 72 s or more; a node that exits by itself fails the run.
- **Weaker than before:** refusals do not count against "most requests succeed" while the pool is crowded or short of sites. In exchange,
  the bytes that fill the pool must be between four fifths of the limit and the limit.

### What it finds in 8690089

The client protocol has changed since, so `test/fault` of commit 26cfa9a was copied into a checkout of 8690089, with the import paths
mapped back to its flat `internal/`. Seeds 1 to 46 ran for 4 minutes each on 4-core virtual machines, and 39 failed. No fault was scripted.

| Fault of the product | Seeds | Evidence |
|---|---|---|
| Surplus replicas leave no room for repair | 15, 35; with over-admission, 7, 9, 24, 44 | 35: a site is lost, the small sites have 0 MiB free, and 32 extents stay at two |
| A refused augment keeps its policy | 9, 15, 35, 37, 39, 44 | Not linearizable. The cause was confirmed only on later code, which failed in the same way |
| Admission accepts more than can be repaired | 8, 10 | 8: 446 MiB saved where 192 can be repaired, and 239 extents stay at two after a large site is lost |
| The catalog stops after a loss and a restart | 2, 6, 7, 8, 13, 14, 18, 19, 20, 23, 24, 26, 28, 31, 33, 35, 36, 37, 39 to 43, 46 | No leader 20 s later; the restarted voters wait for a lost one |
| A leader that depots cannot reach stays | 38; in pools that were also overfull, 18, 37, 44 | 38: a site is lost during the cut, and 30 extents stay at two while other sites have room |
| Deleted or truncated files go unnoticed | 4, 16, 17, 21, 22, 26, 30, 34, 38, 41 | 41: 1,148 missing replicas are still "verified" after W. 16: **17 extents are lost** |
| A manager falls far behind | 3 | It was not known before; see below |

A missed repair shows over-admission only if the largest sites happen to fail, and its cause is then hard to tell from the others. So
the saved bytes are now also compared with the limit (commit b458af4, mapped back likewise). Of the 11 full pools among seeds 1 to 24,
10 fail that on 8690089, with 198 to 1,024 MiB saved where 192 or 218 can be repaired.

### What it found in the fixes

| Seeds | Finding |
|---|---|
| 3, 13, 14, 19, 20 | A follower fell thousands of entries behind, and logged nothing. Applying a command scanned the tombstones of all closed uploads. My guess, from the indexes, was the trimming of the log; it was wrong |
| 8, 15, 23 | An accepted augment that then stalled was reported as refused |
| 3 | A site with a manager stayed online while it refused connections, and repair kept choosing it |
| 4, 18 | A manager that could not reach the depots went on serving clients, so `verify` hung or named good extents as missing |
| 1, 2, 8, 9, 15, 18, 24, 108, 179, 204 | Repair in a full pool was late or stuck; see [admission](admission.md) |
| 110, 125, 141 | A manager that had handed over within the last minute kept leading, although it reached no depot. The limit is now at most W/2 |
| 153 | The room planner counted on optional moves, which run after every repair. This was read from the log and the code, and not isolated |
| 1 | `chmod` of one entry exited 6 after it had taken effect, if the entry was then moved |

**A commit that outlives its leases** (seed 211). Six of seven managers paused for 13.5 s, with L = 12 s, within 50 ms of the start
of an upload, which was never acknowledged. When they resumed, a file of it appeared, and the managers logged lapsed replicas; a later
`verify` found no good one. The commit was presumably in the paused managers' logs only, so nobody renewed it. The state machine cannot reject
such an entry, because it has no clock but the log's. This is past the promise (fewer than k sites, acknowledged files), but it contradicted
"whole or unchanged" in the guarantees. [Renewal](renewal-scheme.md#commits-that-a-manager-has-not-seen) now covers such a commit,
and a `verify` that finds a missing extent in the projects fails the run again.

### New seeds on successive code

Each ran once for 4 minutes on a 4-core virtual machine. Every failure is explained above or below.

| Commit | Seeds | Failed |
|---|---|---|
| a0d9311 | 101 to 130 | 108, 110, 125 |
| 98f7e23 | 131 to 160 | 141, 153 |
| 2bfb8d8 | 161 to 190 | 179 |
| 2497879 | 191 to 204 | 204 |
| f8df6af, before its rebase | 205 to 234 | 211 |
| a9435da, with a trial of the link layer's limit for repair | 235 to 254 | 237: the trial divided by zero, and was not merged. 251: a wrong check |
| 39eec73 | 401 to 430 | None |

**Seed 15** missed W in its second round in most runs, and in all three on 39eec73 (1, 10 and 53 extents). In an earlier run, 10 s
passed before the first plan, which had 3,863 displacements of mostly 2 KiB files, and a second round began 3 s before the end. In one run
of six on a9435da, a manager that had been cut off for 35 s was also still 4,860 entries behind 20 s later, with half a core to itself.
A profile of such a manager shows ordinary commands and no hot spot. [Admission](admission.md#evicting-from-many-sites) has the cause of the miss.

One of those runs also failed *only faults take an extent below k*, which suggested a displacement that raced a fault. It was the same miss.
In a repeat, all 174 observed extents that fell to two listed sites did so in one second, by losing their replica at the partitioned site. Its leases had
ended, and it reported that when it returned. Five managers were then killed before the repair had finished, and the check's allowance of W ran out.

**A wrong check, twice.** "Each kind of request on trees succeeds at least once" failed seeds 251 and 237 (the latter on 39eec73), whose full
pools had lost sites and rightly refused uploads and restores. The first correction let one refused upload excuse every kind of request, also in a run
with hundreds of saved trees. Now a kind is excused only by its own refusals for space, or if refusals left fewer trees than one project has. Refusals outside
a shortage are limited to one in ten, as for files.

**A third wrong check.** Seed 655 failed *saved means k sites with T left* on e77e465. A site was wiped just after a put's replicas were confirmed, and the
loss of managers delayed the reply by 1.4 s. The check allowed such a failure if the depot then answered "absent", but a wiped depot has a new identity, and the
old one is unreachable. With that case allowed, the kept history has no violation. An independent review agreed, and narrowed it to wipes that begin after the put.

**The last batches.** Seeds 501 to 530 passed on 29a160d. Of 31 new seeds on e77e465, only 655 failed. Of 30 on 1b618dd, only 945 did, on
[a deadlock of the group](group-shrinking.md). With that fixed (044046f), 34 new seeds passed, and so did 15, 211, 655 and 945.

## Trees

Eight clients race on projects of 12 trees and 15 names. One Porcupine model covers uploads, moves, removals, restores, mode changes,
listings, downloads and followers. Each listing and download is also compared with the tree's files.

- **An upload is not in the search.** The first model had two calls for it, "appears" and "is finished", and an interrupted upload stayed
  concurrent with all that followed. One illegal project of 111 operations was still being searched after 20 s. Now the upload's start sets a flag, and
  the model advances the tree only when an operation looks at it. Whole runs are checked in seconds.
- **The trash may forget** in a drawn cluster, because its space can be needed at any time. It may not with `-uniform`.
- **The checks can fail.** With a catalog that does not end an upload when its directory is moved or removed, 30 s of seed 301 fail
  9 of 13 projects, and 45 of 779 listings and downloads show a part of a tree as finished.
- **Wrong checks.** The first runs failed most projects, and the model was wrong each time. A directory merges into another if no file
  clashes, which unfinished trees allow. `rm -r` succeeds with no entries if it finds only an upload. An upload that has saved every file
  finishes even after a move. A download by a client behind a partition names missing extents, and says nothing of the namespace.

## Five replicas on four sites

Seeds 2012 and 2015 of 34 failed "most requests succeed" on 8c74032. Both drew four sites, and half of the augments ask for five replicas, which the product
rightly refuses. The first round's shortage of sites had excused nearly all of those refusals, until the 15 s of starvation came before it. The first guess, that
starved depots were taken for offline, was wrong: every refusal before the first fault said that all four sites were online. The check now requires that an augment
beyond the cluster's sites never succeeds, and counts its refusal as due. The workload and the seeds are unchanged.

With the earlier draw of faults, 19b02c2 passed these seeds at 4 minutes each: 1013 to 1015, 1043 to 1048, 1051 to 1058, and each of those plus 100.

On 53ab93e, seeds 2000 to 2033 ran one round each, and all but 2019 passed. That one failed "extents are back at k within W", and had passed on 8c74032. Its repair kept waiting for purges of the trash, whose space
other work took; b9fd0bb [fixed that](reconciler.md#a-repair-that-waited-for-the-trash).

## A floor under the wait for a purge

On d37e33b, seeds 3100 to 3131 ran for 3 minutes each. 3101, 3110 and 3125, all with a full pool, failed "extents are back at k within W". The leader's logs showed
up to 10 s between purges of the trash, with W = 20 s. A purge had just been allowed at least 10 s to be collected, to suit a slow test machine, and the users' own removals
kept the collector busy for all of it. That wait is again limited to W/8.

That was only part of the cause. On 9885035, seed 3101 passed 4 of 4 runs, but 3110 and 3125 failed 4 of 4 each. Both also failed on 2201425, in one shorter run each.
They have 36 and 38 sites, nearly all of 16 MiB and full, and lose the one or two sites that have ten times as much. In two logs, the first displacement was planned 10 and 11 s after the loss, following
the grace period and the wait for a purge. Each plan then took 0.2 to 1 s on the six shared cores, and most held a few dozen replicas. At the end of W, 54 to 283 checks of extents found fewer than k replicas.
No other check failed. [The reconciler's journal](reconciler.md#accounting-for-purged-space) has the causes and the fix.

With that fix, each of these seeds ran once for 3 minutes, two or three at a time, on a shared 32-core machine at load averages of 33 to 245.
Eight of the 25 new seeds drew a full pool. Under such load, 31f18ed had just failed 3110 and 3125 again.

| Commit | Seeds | Failed |
|---|---|---|
| 39836d7 | 3200 to 3203 | None |
| a3bcde6 | 3204 to 3215 | None |
| e3790a8 | 3216 to 3224, and 3101, 3110 and 3125 | None |
| dead001 | 3225 to 3229, all at once | None |

## Later seeds and large clusters

Each seed ran once with `-duration 30s`, on a shared 32-core machine at load averages of about 35 to 180.

| Commit | Seeds | Failed |
|---|---|---|
| 000370a | 3101, 3110, 3125, 5002, and 7001 to 7030 | None |
| 1b737cb | 15, 179, 2019, 3101, 3110, 3125, 6001, and 7101 to 7113 | None |

On 000370a, under the same load, once each:

- `go run ./bench/scale storm` kept 5,035,755 allocations on 1,000 depots for 10 minutes, through 5,396 depot pauses and 11 manager kills. No lease lapsed, and the least lease left was 0.42 L.
- A cluster of 1,000 depots at 40 sites, with W = 60 s, held 1 GiB in four files and 20,000 small ones. After W without the site that had written them, no extent was at risk. Two more sites were then killed,
  and the download matched. None of 282 uploads and reads beside it failed.

On f15c7ba, at load averages of up to 315, both passed again: 5,039,574 allocations through 5,376 pauses and 16 kills, with 0.42 L left at least, and 335 uploads and reads
beside the loss of three sites. So did 19 seeds between 8001 and 8027, which were all that ran.

On e75bea5, seeds 8101 to 8130 ran once each, and the loss of three sites passed again. Seed 8112 failed at a load average of 39: 10 of 914 extents were below k after W = 20 s, with three depots
blocked in one direction and most sites nearly full. Nothing was lost. The cause is not known, and no fix was tried.

## After the redesign of the data path

Seeds 23001 to 23030 passed on 64ebbfb2, with `-duration 30s`, six at a time; the even ones had `-many-hosts`. Earlier, a tester ran 21001 to 21015. Only 21006
(`-many-hosts -partial-failures`) failed, because the checker observed the replicas 1 s before a copy was listed. It now observes them after the last downloads too (025f2e78).
The renewal storm on dc9a04d9 kept 5,012,046 allocations on 1,000 depots for three leases, through 1,669 pauses of depots and six kills of managers. None lapsed, and the least lease was 0.33 L.

## Seeds 44001 to 44030

These ran for 30 s each on 90b180f3, four at a time at load averages of 120 to 280. The even ones had `-many-hosts`, and every fifth `-partial-failures`. 28 passed.

| Seed | Failure | Finding |
|---|---|---|
| 44015 | *Removed sources are saved* had no case; no check had a violation | The pool was full, and its watches removed no source. The cause is unknown. With less load, the seed gave 92 cases on fb58e527, and 76 on 3c72be76 |
| 44030 | Two files listed five replicas, for a target of four | Two of five sites were lost for good, so the target could not be met, and their replicas rightly stayed listed. The check was wrong. It now leaves out the replicas at offline sites, but only while fewer sites are online than the target |
