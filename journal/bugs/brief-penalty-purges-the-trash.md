# A brief penalty purged the trash of a pool with ample space

**Seen** once in about 70 rounds of faults, by the [last check](../last-check.md). Four seconds after a change of leader, with one site paused and one cut off, the leader purged 16 items
that had a pinned replica at a tiny, full site. Five large sites were online.

**Cause,** from reading the code; the run could not be repeated. A scan leaves out the target sites whose copies have just failed or are overdue. If those are all the sites with space,
only the full one remains, and its trash was purged at once. A penalty is a guess that ends within seconds, and a purge is irreversible.

| Option | Result |
|---|---|
| Never purge while a penalized site has space | A site that stays unreachable as a target would keep extents below k, behind trash |
| Wait for every kind of penalty | A site whose copies are overdue has had its time already. `TestFreeSpaceOfAHungDiskDoesNotKeepTheTrashElsewhere` failed |
| **For sites that have failed to answer, purge once that has lasted W/16, or at once for a last replica** | Chosen. It is the delay that a futile purge already gets |

Moves and evictions do not wait, since they can be undone. `TestPenaltyOfTheSitesWithSpacePurgesNothingUntilItHasLasted` covers it.

**It is still open.** With that change, the same check saw two more purges, each about 6 s after sites had failed. Before the first, copies had failed because their *source* was unreachable, which
penalizes healthy targets too, and W/16 was only 2.5 s. The second followed the loss of two sites, so extents were probably on their last replica, which does not wait. Neither was traced.
The next thing to try is to leave out of a purge's shortage only the sites that have failed as targets.
