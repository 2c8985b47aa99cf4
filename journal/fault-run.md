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
