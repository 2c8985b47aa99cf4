# Evidence of leases, lapses and downtime

Three bugs had one cause: a node that had just restarted took what it happened to know for the truth. The
[promise check](promise-check.md) found the first two (findings 17 and 18). The rejected options were reasoned about, not built.

## The lease that `stat` shows

A restarted manager showed a lease of 0. It did wait a second for its peers, but they sent only their own observations, and so never
the ones that it had made itself. A sweep during the wait might not count either, because it was for a later revision than the request's view.

| Option | Outcome |
|---|---|
| Store the lease table on disk | A stored deadline needs the downtime, which only the wall clock gives |
| Sweep the depot for the request | It costs the whole depot, and waits behind every other sweep that is due after a restart |
| Probe the request's own replicas, after 250 ms for the peers (chosen) | It costs one round trip. A paused depot delays the answer by 2 s, and is shown as unreachable |

An offline depot is probed too if it granted a lease in the last 2 s. That time was first derived here a second time, as the deadline
less L. After L was lowered it lay in the future, so each request for a dead depot's replicas waited 2.25 s. It now comes from the directory,
which rejects such a time. The probe itself is still needed: a grant that precedes a heartbeat timeout, or the failure of an old
connection, does not bring the depot online, and without the probe the tests of both cases show a just-saved replica as unreachable.

## What counts as a lapse

A manager that knows no lease cannot tell expiry from a rollback of the depot. Counting such replicas gave 30 false lapses in
two minutes. Not counting them would hide the lapses that matter most, those while every manager was down. Catalog time cannot
decide, because it stops with the managers.

Only the depot knows, so it appends 8 bytes to a file for each expiry, and a manager asks about the replicas that it finds absent.
A set in memory would forget at a restart, and a journal record would have changed the format.

That is not enough. A depot that is rolled back by more than a lease really does expire replicas that it had renewed in time. So a
lease that is known to be running overrules the depot, and a starting manager gets its own earlier sweeps back from its peers. One case
remains: if every manager restarts while a depot is rolled back that far, no evidence of the renewals is left, and the replicas count as lapsed.

## Downtime across a reboot

A rebooted depot took its downtime from the wall clock. A date three days ahead deleted all its data, and one bad time server could
do that at more than k sites.

| Option | Outcome |
|---|---|
| Take the date from the managers | They may share the time server, and the depot could not answer until it had reached one |
| Distrust the wall clock only beyond some limit | Any limit is longer than the time left on some lease |
| Count the time since boot | It ends every lease when a disk moves to a machine that has run for months |
| Count the lesser of that and the wall clock's difference (chosen) | It counts too much only if the disk has moved and the clock is ahead |

The cost is that time without power no longer counts. A depot that returns after a month keeps its garbage for up to one more L,
and an allocation that expired in the instant before a power cut, before its removal was synced, can return. In exchange, a long power
failure loses nothing. No lease is overstated, since each lasts at least as long as reported.

An idle depot wrote nothing to its journal, so with daily reboots it would never have forgotten. It now saves the lease time every 10 minutes.
No real reboot was tested: `TestLeaseTimeAcrossRestart` simulates the boot ID and both clocks.
