# When to purge the trash

Eight bugs had one cause: the purge read the scheduler's shortages, which leave out penalized and slow sites, count running copies twice, and stop at the sites that a copy can go to.
It now has one function, `decidePurge`, with a scan of its own.

## The model

Moves can reach any placement, so the present one does not matter, and the Gale-Ryser condition of admission gives the bytes that no placement has room for. Its inputs are each site's capacity, and the bytes for each number of replicas.
The latter come from the ledger, corrected by the extents that differ from their policy. An item is purged if that lessens the result. Extents that stay below k cannot move, so they lower their sites' capacities instead.

| Option | Result |
|---|---|
| Purge at every site that the search for moves has reached | Not built. That search skips penalized sites and extents with other work, so it would keep the cause |
| Count the trash at k, like live files | Not built. Simpler, but by reading, one tiny site among the last k would purge the whole trash for copies that free nothing |
| Purge for any part of a repair at once | Built first. With a paused source, three sites remained, and the trash of the smallest was purged 4 s later, although only half of the file fitted there. That now waits for W/2 |
| Let repairs of the trash use any site that is not reserved | 2 of 40 random pools purged more than their state at the loss needed: the trash took the targets of moves |
| Pause those repairs while room is being made, or while they do not all fit (chosen) | 3 of 1,500. In those, everything seemed to fit until copies had gone to unlucky sites. Pausing during every repair would end that, but leave the trash below k for most of W |

`TestPurgeAgreesWithMaximumFlow` runs the reconciler on random pools of real depots, and compares each purge with a Ford-Fulkerson search on the state before it. With `-purge-seeds 2000`, no purge was needless, and every live file returned to k.

## A placement that does not happen

A hung or slow site keeps its free space in the model. After W/2, or W/8 for a last replica, the scheduler's view counts again, but only if a source has bandwidth to spare.
No depot knows its link's rate, so the evidence is that one has sent twice as fast as its site does now. A site that has always been slow thus purges nothing.

The age of the damage is bounded by the latest outage among the extent's depots, and by the time since the scans last found no damage. A time for each extent would take memory without a bound. A new leader starts again from zero.

## The command

It carries the missing bytes, the demand and the number of depots, and is dropped if the demand has fallen by that much or a depot has been added. The catalog does not know which depots are online, so the leader checks that itself, after its scan.

## On real processes

A model wrote the two cases without a script from their findings. With sources of 1 MB/s, c67f7504 purged 7 of 7 items and this version none, whether the repair ended within W or not, and as many extents were repaired.
With a lowered capacity while a depot was down, c67f7504 purged 12 of 16 items and this version none. Each ran once.
