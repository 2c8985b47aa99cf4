# Knowing a new replica's lease when its proposer has stopped

Only the manager that confirmed a save knew its leases, until the others polled it. If its site stopped just after the commit, the exNode of an
acknowledged file showed no lease for the replica at that site, because that depot could not be asked either.

| Option | Result |
|---|---|
| Acknowledge only once another manager has polled the confirmation | One more round trip for every save |
| Count the command's lease from its catalog time | Catalog time stops without a leader, which is this very case, so it overstates |
| Count it from the proposer's wall clock | Skew overstates |
| Count it from when the follower appended the entry | The entry may have been in transit for any time |
| **State the deadline on the proposer's monotonic clock.** Each lease poll returns a reading of that clock, taken after the poll was sent | A true lower bound, for about 20 bytes in each command |

The bound was at first only reported, and sweeps were scheduled from polled confirmations. It is [now used there](leases-from-the-log.md).

The first run of the reproduction with this fix then failed otherwise: a `put` whose reply the stopped leader never sent got the stored result, which
proved no lease. It then tried for a minute to confirm the replica at the stopped site, and exited 7. The stored result now has the clock reading too.

A manager that has never polled the proposer's process has no bound, and asks the depot as before.

## False lapses

A depot that is rolled back by more than a lease reports its allocations as expired. If every manager restarted meanwhile, none knew that they had been
renewed in time. Each manager now stores its last sweeps in `sweeps.json`, by the wall clock. A wrong clock can only change the count of lapses.
