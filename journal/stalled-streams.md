# Streams between managers on a path that drops large packets

## Problem

`go run ./test/fault -seed 36003 -many-hosts -partial-failures` failed in four of five runs, each time after packets over 1,400 bytes were dropped at a manager's site for 30 s.
Three times that manager had not caught up 20 s later. Once the leader was at that site, and its replacement took 33 s.

## Causes

**A stalled stream was never replaced.** Only the absence of keepalives ended a stream, and those are small. `ss -ti`, sampled each second in the run that passed, showed the
streams to the affected manager with `cwnd:1`, up to 3.7 MB unsent, and a retransmission timeout that had doubled to 26 s. They were still silent 12 s after the fault. That run passed
only because the leader then changed: the manager was ready after 16 s. How long it took therefore depended on where in TCP's backoff the fault ended.

**A leader counted followers that could not hear it.** A burst of heartbeats is a large packet too, so the heartbeat streams stall one after another. The time for which the entry
stream had been stalled restarted without a recent echo, so each such follower counted toward the leader's quorum again. With two of four followers in that state, the leader kept
its quorum, and those two could not elect another. In the simulation nothing was committed for the whole minute of the test. This fits the run of 33 s, whose logs no longer exist.

**The limit for a blocked stream had the margin for a burst of load.** Seed 42004 showed this after the first two were fixed. The affected manager was elected just as the fault began, 8 s after a phase of starved
cores and disks. It resigned after 21 s, and 74 extents were below k after a W of 20 s. An instrumented repeat showed a remembered delay of 1.6 s, which made the limit 16 s.

Wrong guesses: the segment size stayed at 60 KB. The log's rate comes from the workload's clients: of 14,063 entries in the first 70 s, 20% saved files, 27% opened, updated or closed
uploads, 19% belonged to tasks and 9% were read leases, so no single kind dominates.

## Options

| Option | Result |
|---|---|
| `TCP_USER_TIMEOUT`, as on the multiplexed connections | Not built. It also ends a connection whose receiver is busy and keeps its window closed, and only Linux has it |
| A keepalive that reports no progress does not restart the idle timeout | **Chosen.** It also covers the parts of a snapshot |
| The same, and nothing else | Not enough by reading: if handshakes pass, each new stream looks healthy until its first large envelope, and the peer never counts as blocked. So a stream that follows a timeout starts with 64 KiB of padding |

A peer is now blocked once either stream to it has been stalled for 6 s, plus four round trips and the remembered delay. Only the time in which the peer is heard counts, so no margin for a burst is needed.
The first version kept that margin (two stream timeouts), and failed seed 42004.

The receiver counts bytes in chunks of up to 32 KiB. A stream that delivers less than that in 6 s, with no measured delay, is therefore replaced again and again. It could not carry a busy log before either.

## Results

All runs had `-partial-failures`, and used 20 cores of a shared machine with a load average of 75 to 200.

| Version | Seed | Result |
|---|---|---|
| Before | 36003 with `-many-hosts` | Passed once, after the four failures. The managers were ready 16 s after the fault |
| First two causes fixed | 36003 with `-many-hosts` | Passed 4 of 4. Ready after 5, 7, 10 and 7 s |
| | 42001, 42003 and 42005 with `-many-hosts`; 42002 | Passed |
| | 42004 | Failed, as above |
| All three fixed | 36003 with `-many-hosts` | Passed. Ready after 5 s |
| | 42004 twice; 42006 | Passed. In both runs of 42004 another manager won the election, so only the simulation covers the third fix |

Still open: while one site drops large packets, each leader's connections to that site's depots stall, and the followers' idle ones still answer probes. Leadership therefore moves every 10 to 18 s, which cancels copies.

`TestFollowerCatchesUpWithoutWaitingForRetransmissionBackoff` and `TestLeaderIsReplacedIfSomeOfItsHeartbeatStreamsStallToo` fail without the first change, and
`TestRecentLoadDoesNotProlongTheTermOfALeaderWhoseLargePacketsAreDropped` without the last. The simulated network now retransmits with TCP's backoff.
