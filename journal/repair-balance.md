# Which site sends a repair

**Problem.** [Repair on many hosts](repair-on-many-hosts.md) reached 62% and 64% of the bound (S6 asks for 85%), and 57% of idle links with one host a site.
A temporary log of every batch, beside the links' usage, showed where the time went:

- **Uneven uplinks.** Only the targets had effective windows. Equal sites had 31 to 144 MB queued, and a slow site 35 s of its link, which made a tail of 12 s.
- **Sites with few replicas ran out early,** because others sent extents that they held too.
- **The audit** held disks for seconds at a time. With a short W it re-reads all of a small pool in each period, and the disks moved 3.8 times the run.
- **The ramp and the last seconds.** A copy needs 3 to 5 s from disk to disk, so a window of 3 s left links idle.

## Steps

Single runs on eight reserved cores of a busy machine. Each row includes those above it. *Hosts* is `go run ./bench/hosts -duration 40s -scale 0.5 -file-size 16MiB repair`,
in percent of the bound, and *links* is `go run ./bench/repair -sites 9 -mbit 50 -size 900MB -repair-window 40s`, in percent of all links.

| Change | Hosts | With `-seed 3` | Links |
|---|---|---|---|
| Before | 62 | 64 | 57 |
| Short queues first, no queue beyond the end; the audit waits (the disks moved 2.2 times the run) | 74 | 69 | 60 |
| A site with spare time keeps its extents; windows of 2/3 of the rest; a first window of up to 16 MiB | 68, or 76 without one stalled copy | 71 | 64, or 70 without one stalled copy |

Changes in one row were not measured apart.

Then a copy whose connection had stalled was hedged as soon as the links were idle. Such a copy had added 3 to 10 s to three runs.
In 30 simulations with paused disks, the median rose from 50% to 58%.

## Result

Other measurements shared the cores at times, and the machine's load average was 200 to 700.

| Scenario | baed4339 | Now |
|---|---|---|
| Hosts | 21, [earlier](repair-on-many-hosts.md#result) | 73, 67, 65; and 68, 72 before the last change |
| Hosts with `-seed 11`, and with `-seed 7` before the last change; neither was tuned on | | 69; 69 |
| Hosts with `-duration 100s -scale 0.2 -file-size 8MiB` | | 67 |
| `repair-users`, % of W | | 92; 79 in a development build |
| Links, alternately, before the last change | 66, 64, 63 | 69, 65, 71 |
| Links, afterwards | | 70, 69, 47* |
| Links with `-mbit 100 -size 1200MB`, alternately | 61, 61, 60, 59, 40* | 44*, 66, 56, 69, 53 |
| `manyhosts_test.go`, 30 times, median (worst): healthy; a fiftieth; paused | | 76 (65); 62 (57); 58 (52) |

\* The upload left three or four of the eight sites almost empty, so only the others could send. That happened to one site or more in 5 of 17 runs, and in 1 of 9 of baed4339.
Repair then missed W twice. From the code, a site whose first fills were slow is not tried again by short uploads.

**S6 is missed.** Only 90 to 92% of what the uplinks carry is the repair; the rest is ACKs, retransmissions, handshakes and heartbeats. So that is the roofline of an endless run.
The uplinks are about 93% busy in the middle, which gives 85%. The ramp takes about 3 s, and the last write, sync and commit 3 s more, so a bound of 40 s allows about 76%.
The runs below that have a tail of up to 10 s on the slow sites' uplinks. Extents that only those sites hold probably start too late, since of two sources only
the one with less backlog prefers an extent. The runs of 56 and 53 at 100 Mbit/s were not traced.

## What failed

- **The same rules for targets.** Simulated pools gave 74 to 79% with them and 76 to 79% without. A first version took a site without any measurement for one with spare time, and fell to 50%.
- **Estimating a depot's next copy without the time for which the last shared its link.** Hedges came sooner beside paused disks (48% to 56%), but 11 to 21 useless ones cost a healthy pool 8 points.
  Restricted to idle links, it copied an extent eight times to depots with slow syncs.
- **Standby sources.** The target turned to the other replica after 2 s without a block, so that a silent source would not cost a copy its timeout of 5 s. On a link with 2 s of queue, a healthy source looks the same.
  Each switch added bytes to that queue, and `TestManyDepotsBehindOneLinkGetEachExtentOnce` took 93 to 109 s instead of 57 s, whether the standby joined the first source or replaced it.
  So the timeout stays. It is paid once: the source then has a penalty for a minute.

## Disks that read after two sites were cut off

On [200 depots](delivery-timeline-redesign.md#two-sites-lost-at-peak), the disks read at their full rate while repair wrote little. On 16 local depots with the default W, the leader's site and another were killed.
Within 5 s the other depots read 794 MB, for 687 MB that they held, and wrote 77 MB. Nothing was delisted: the catalog went from 240 to 249 allocations.
So the reads are the audit, whose current period a new leader repeats, and which covers all of a small pool. The writes are the last replicas, and the others wait for W/8 by design.

The audit has a 33rd of a disk that users need. It now also waits for a repair, by up to W. Re-reads for delisting already waited for the repair, but then took a fifth of busy disks, and now have the audit's share.
