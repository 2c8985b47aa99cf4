# Rebuilding the catalog from a survivor or a backup

## Problem

Both `manager recover` and `catalog restore` can move the catalog back in time while the depots stay in the present.
The catalog then lacks the keys of the replicas that repair made since, so it can neither read nor renew them. Managers
of the old group may also return, with logs that diverge from the new one.

## Options

The rejected options were judged on paper and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Managers of the old group | The log index jumps by 2^40. Raft then sends them a snapshot by itself, and versions and content IDs, which derive from the index, are not reused | Wiping each by hand: one that is forgotten keeps serving the old catalog |
| Finding moved replicas | Depots list allocation IDs and digests to managers | Deriving keys from a cluster secret: one leak would expose every allocation, past and future |
| Taking one over | Copy it under a new key, on its own depot if there is room | Changing its key needs no space, but the allocation may belong to an upload in progress |
| Ending the hold | An admin's command | A timer, or "every depot has answered": depots that joined after the backup are unknown until they send a heartbeat, and a newer backup may still be found |

The cost of the last choice is that a forgotten hold never returns space, so `status` and the leader's log warn of it.

## Measurements

One run each, four managers on tmpfs, on a shared 32-core machine with a load average of 20 to 60.

| Operation | Allocations | Time |
|---|---|---|
| A wiped manager becomes ready, during an upload; no election occurred | over 6 million | 9.6 s |
| `catalog backup` (837 MiB) | 9.3 million | 6.6 s |
| `catalog restore` | 9.3 million | 9.2 s |
| `catalog inventory` | 9.3 million | 8.5 s |

An inventory holds the complete listings of up to 32 depots in memory at once. That suits 1,000 depots of 50,000
allocations, but not a few depots with tens of millions each.
