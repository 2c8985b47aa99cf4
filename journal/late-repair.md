# Users give way to a late repair

**Problem.** On a link without `--bwlimit` the queue is in a router, and TCP gave a late repair under a tenth of it.
[More connections, and limits from a measured rate, had failed](bugs/repair-yields-to-users-past-its-deadline.md).

**Design.** The leader projects the end of each site's repairs from their rate. If that is more than half of the reserve after the deadline, it limits the
user transfers on the links that those copies use, and sends each depot its share in the heartbeat reply. The limit falls fourfold in each interval while
repair is late, and doubles while it is on time. It needs no capacity.

- **The limit is the site's, and may be a fraction.** One transfer for each depot is 40 on the link of a site with 40 hosts, and 1,000 for a site that
  reads from the whole pool. Depots report the limited links that their users cross, and the leader divides the limit among them. A share of 1/4 leaves
  a slot unused for three times as long as the last request took, so users keep a part of whatever the link carries.
- **A load waits in the request.** `102 Processing` every 500 ms is the busy reply, so the order is FIFO without tickets. Only a full queue
  answers `429` with `Retry-After`. The socket gets a `TCP_NOTSENT_LOWAT`, since a slot would otherwise be free while the kernel still sends.
- **A store or write pays afterwards.** Its body is on the way before the depot can refuse it, and a queued one would fill the receive buffer and then seem
  to take no time. So it is read at once, and its reply waits for a slot. `Expect: 100-continue` would have cost every write a round trip.
- **A slot passes on after 4 s.** In the earlier prototype a slow user kept it. That also breaks the cycle of a load that waits for a queued fill.
- **A limit that gains nothing is suspended** for W/4, or until the rate falls. A slow disk therefore costs users about ten intervals in each W/4.
- **Running copies stop yielding** when their depot gets a limit for its own link. That replaced the restart of slow copies, and the extra connections.

`slotqueue` knows nothing of links, and `DEPOT_ACTIVITY_QUEUED` and the interim response do not say which queue is meant, so a disk can use all three.

## What failed

- **Pauses fixed at the release of a slot.** A depot's first requests were released under a high limit, and later ones paused for minutes after it had risen.
  They are now measured by the present limit.
- **Only fourfold steps.** The 9 s down to the lowest limit, and what users had in flight, missed a W of 100 s by up to 12 s with 15 hosts at a site.
  A repair that needs twice the time that it has now goes to the lowest limit at once.
- **Single samples for the suspension.** At 50 kB/s, whole blocks made one interval differ from the next by a third, so the limit never ended.

## Figures

`TestRepairMeetsItsWindowOnALinkThatUsersSaturate` runs real depots and transfer engines on `simnet`, with W = 100 s, a link of 2 MB/s and 24 users who get or put.
With 80 MiB lost, repair ended after 71 to 80 s in the last revision, and no command failed. baed4339 needed 93 to 320 s for 48 MiB on 1 MB/s, and missed W in 9 of 10 cases.

With the kernel's TCP, each pair ran at the same time, once. The machine was shared, at load averages of 120 to 175. No command of a user failed.

| `go run ./bench/repair -users` | W | baed4339: at k after; users kept | Now |
|---|---|---|---|
| `-sites 5 -mbit 25 -size 550MB` | 100 s | 114.6 s; 26% | 91.2 s; 20% |
| `-sites 6 -mbit 25 -size 650MB` | 100 s | 93.2 s; 27% | 82.3 s; 22% |
| `-sites 12 -size 600MB` | 120 s | 89.4 s; 80% | 93.9 s; 81% |

These runs preceded the last change to the number of a copy's streams. The link with jumbo frames and BBR of the original report was not run again.
