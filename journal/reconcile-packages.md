# Dividing the reconciler

**Problem.** One package of 6,040 lines planned, copied, removed, purged, evicted and freed. The displacer embedded the dispatcher, and the purger the reconciler, so each could reach all state of the others.

## Design

| Package | Job | Depends on |
|---|---|---|
| `plan` | What one extent needs, from a snapshot of the catalog and the directory. It changes nothing | The catalog, the directory and the leases |
| `reclaim` | Purges, evictions, moves and frees for the copies that lack space | `plan`, and three functions that the reconciler supplies |
| `reconcile` | Scans, the queue, copies and removals | Both |

Two packages would not do: reclamation needs the planner, and the dispatcher needs reclamation. A scan now publishes an immutable `Findings`, and a pass its displacements, which replaced two locked tables.
The search for trash that blocks a drain reads the affected extents once, instead of every extent of the trash and then those.

## Two defects

- **Pins purged the trash.** If nothing could be displaced for a copy above k, its shortage went to the purger. Admission counts the trash as free, so one user's rule for a full site purged the others' trash.
  Refusing such a rule would fail a command that can succeed once the trash has expired, so its task waits, and says why. Needs that are worth a purge only as a whole went with it.
- **A removal waited for a paused survivor** if all candidates had stalled once, because a batch with a penalty had no timeout of its own. Using that batch only without a substitute would alternate for ever
  between two slow disks. So each stall doubles that depot's timeout, and the oldest penalty is tried next.

## What could not be removed

The aim was a fifth of the lines of repair, renewal, the audit, the directory and their services. The result is about 1%: the push for depots without `Fill`, a mirror of the heartbeat, and duplicated plumbing went, and two packages came.

| Candidate | Why it stays |
|---|---|
| One estimate and one hedging rule for slow peers | [That was done](hedged-repair.md). Each clause that was added since has [a case that missed W or wasted copies](repair-on-many-hosts.md#what-failed), and a test |
| Balancing the sources' uplinks, about 110 lines | Without it the three simulations of `manyhosts_test.go` reached the same mean, 73% (`-drawn-extents 384`, seeds 1 to 5). But its [gain](repair-balance.md) was found with the kernel's TCP, where its removal was not timed |
| Renewing the log's tail, beside `RefreshAll` in a stall | The stall is not detected while a slow catalog still advances |
| Refreshing only the unknown leases | [Uploads would cause sweeps again](leases-from-the-log.md) |
| The link budget, futile purges, trials of silent sources | Each keeps an extent from missing W, or the trash from a useless purge |
| Handing a task's first extents to the dispatcher | One user's million unsettled extents would delay another's augment by a scan and its pause |
