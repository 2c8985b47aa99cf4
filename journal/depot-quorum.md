# Keeping two groups of managers apart

## Problem

Two findings had one cause: nothing tied a group's right to change the catalog to the depots whose promises start a new epoch.

- Managers that were cut off with three of seven sites acknowledged an overwrite and freed the old version, 20 s after the other side had recovered the catalog.
- A backup of three sites was restored with two of them, and later replaced the working catalog of five sites.

## Design

An activation needs a quorum of the depots. A manager acknowledges, purges and frees only while the depots that it has *not* heard from are no quorum. The activation waits until that evidence is too old.
The rejected options were judged on paper.

| Question | Chosen | Rejected |
|---|---|---|
| The evidence | Heartbeats, which every manager receives anyway. One counts from the previous reply, so one that waited in a buffer during a pause proves nothing | Probes: about 160 more requests in each period from each manager, at 600 depots |
| Who checks | The manager that proposes, before and after the commit. It copies the others' contacts if a firewall leaves it too few | Only the leader: a follower acknowledges, so it would need the leader's lease too |
| Load | A command waits for heartbeats that were sent after its start less the limit, however late they arrive | The directory's offline state: its clock slows to a sixteenth when many sites are silent, which is this very case |
| k - 1 lost sites in a cluster of three or four | A quorum also needs k sites, so that k - 1 silent ones are none | A plain majority: `rm` would stop at a loss that the guarantees allow. Exempting a group that has all its members: a restore in a copy of a node directory replaces that too |
| Exactly half | Among sites, a quorum if it includes the first by name. Within a site, none | Breaking ties within a site too, as at first: 3 of 12 dead depots stopped all changes. No tie-break at all: after three of six sites were cut off, the documented recovery never became active |
| Stopped depots | They count as silent | Counting a refused connection as proof that a depot promises nothing: a firewall sends the same packet |
| Sites that leave one by one | The leader marks a depot as absent after W/2 of silence, with a command that needs the quorum itself | Waiting until the depot is forgotten, which takes L, 72 h. A list in each manager's memory: an activation could not know it |
| Absent depots that leave fewer than k sites | The set takes absent ones until it has k sites | Letting it shrink, as at first: one silent site was then a quorum, and the returned ones could never count again. Requiring k sites of a smaller set: a restore would wait although all depots run |
| Drained depots | The leader marks one as absent once it lists no replica, while the depots that are not draining are online | Leaving out every draining depot: a drain needs no quorum, so cut-off managers could give up the other side |
| Depots that left before the upgrade | The conversion to format 6 marks those without a replica as absent, until their next heartbeats | No marks, as at first: they denied the quorum that marking needs. Marking all: nothing would be guarded meanwhile |
| What depots store | The sites, and 4 bytes for each depot | Counts for each site: an absent depot that returns would be counted. Addresses: about 25 KB for 1,000 depots, in a reply to each at every change |
| The key of a depot | Its node name | Its ID: a new disk would leave a silent twin |

## Cost

- With most depot sites silent, or half including the first, and at least k, users' changes stop after 6 s, or 15 s with 1,000 depots, until the depots return or are revoked.
- An unforced activation takes that much longer. In a cluster of fewer than 2k - 1 sites it needs k of them, so all of three, or `--force`.
- A site with two depots counts for an activation only with both.
- After a manager's start, its first change waits for the depots' second heartbeats.
- Each change of the depots costs every depot one more heartbeat for each manager, and one small synced file.

## Measured

- With five managers, 160 depots at 20 sites and four busy loops on one core of a shared machine, 371 of 371 `chmod` commands in 60 s succeeded. The median took 0.14 s and the slowest 4.6 s. There was no run without the change, and none with more depots.
- The end-to-end tests that stop depots were run with a limit of 1.5 s, to find those that depend on it. `checksum` and `augment` then exited 7 instead of 5 with every depot down, so storing checksums and adding replicas are not guarded. Neither is recording a backup, which only keeps more data.

## Limits

- `--force`, `node revoke` and new depots are an admin's declarations, and take effect without a quorum.
- The marks of the upgrade need no quorum either. A depot that left earlier and still lists a replica counts until it is revoked.
- Reads are not guarded. Cut-off managers serve their old catalog until depots at two sites tell them of the new epoch.
- A depot of an earlier release stores no set, and its heartbeats do not show a promise.
- A partition in the one heartbeat interval between a change of the set and its arrival at the depots lets the two sides count different sets.
