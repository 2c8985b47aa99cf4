# A leader that cannot reach depots

**Problem.** Raft keeps a leader that reaches the other managers. The reconciler, the audit cycle, the collector's frees and the
adoption of copies after a restore run only there, and all need the depots. Catalog time and file expiry do not.

| Option | Verdict |
|---|---|
| Compare the managers' counts of online depots | Wrong signal. Heartbeats travel the other way, and a lease granted to any manager marks a depot online |
| Count failed sweeps | Too slow: a depot is swept once an hour by default, and usually by another manager |
| Relay the leader's requests through other managers | Covers every topology, but needs a proxy for each streaming call, and the leader would still see the depots as offline |
| Every manager probes, and publishes a count | Five times the probes, and counts taken at different times differ whenever a depot dies |
| **The leader probes a sample; after a failure, all voters probe the same depots at once** | Built; the others were only considered |

The comparison is a strict order on the whole depot list, so no manager leads twice on a network that does not change. Samples
alone would alternate between two managers that each miss half of a different site. One more site is enough to win, because with k
sites, or a pinned one, a single unreachable site stalls the work.

With nftables dropping the leader's connections to the depots of six of seven sites, `augment` failed after its 30 s timeout before the
change. After it, leadership moved once, and the augment took 8.6 and 8.8 s in two runs: four probe timeouts of 2 s.

**Not covered.** If no voter reaches every site, the work that needs the missing one waits. A standby is not promoted for its reach.

## The other direction

Probes travel from manager to depot, so a leader that depots could not connect to passed them all, saw no depot online and repaired nothing.
A depot now counts only if its heartbeats also arrive, and the comparison includes the managers that each voter exchanges messages with.

Handing over leaves the old leader answering `status` and `put` from an empty directory. Polling the depots instead of waiting for heartbeats
would fix that, but would also bring online a depot that can connect nowhere, and so cannot forward. Instead a manager fetches late heartbeats from
its peers. Taking those at face value was the first design: a manager cut off from a site in both directions would then have offered that site
to uploads that it could not confirm. So it records one only after the depot has answered it.

The fault run then showed the mirror case: a manager that could not connect to depots handed over, but kept its clients, whose `verify` and `put` hung.
It now refers them to the others if one misses fewer sites. A client that comes back, having found no other manager, is served after all.

A manager at a congested site reaches its own depots when no other manager does, so all the others referred their clients across that site's link. (Found by reading, after a follower
had exited 7 with one site at 2% of its rate.) A manager's own site now does not count in its favour.
