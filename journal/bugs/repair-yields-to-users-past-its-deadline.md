# Beside busy users, repair kept yielding and missed W

- **Found by:** an independent tester (a model).
- **Symptom:** With sites at 6 MB/s and W = 100 s, 21 of 24 extents were below k after 1.2 W beside six uploads, 9 to 11 beside six readers, and 19 to 24 if the network was the limit.
- **Cause:** The pacer only lowered the rate. Every copy but that of a last replica yielded to users, and had one window against all their streams.
- **Fix:** Once a contested link's window is full, or the deadline has passed, copies stop yielding and get four windows. They are still paced. A target with `--bwlimit` serves them ahead of its queue. In one run each, 0 extents then remained beside uploads, and 2 beside readers. The single copy that a penalized busy site gets does not yield either.
- **Test:** `TestRepairMeetsItsWindowOnALinkThatUsersSaturate`, `TestRunningCopyStopsYieldingOnceRepairIsLate` and `TestUrgentRepairIsStoredAheadOfTheBandwidthQueue`.
- **Cost:** Users of those sites are slower during a late repair, and during the copy of a last replica. Not measured.
- **Second fix:** A source still gave a late copy only a user's share, TCP did the same on a link without `--bwlimit`, and a copy that had started by yielding kept its extents for up to 40 s. Now `--bwlimit` serves three urgent blocks for each other block, at both ends. A copy that is behind gets two connections for each user transfer, while its blocks arrive on time. A slow copy that yields is restarted.

  | Beside six users, W = 100 s, sampled every 8 s | Before (one run) | After (three runs, two of earlier revisions) |
  |---|---|---|
  | `--bwlimit`, uploads | At k after 114 s | 73 s |
  | `--bwlimit`, reads | 120 s | 73 s |
  | Shaped link with 1,500-byte packets, uploads | 15 of 24 below k after 120 s | 89 to 97 s |
  | The same, reads | 4 of 24 below k | 73 s |

  With 60 users who download or upload beside the slow copy of a last replica, no command failed or became slower.
- **Test:** `TestUrgentRepairIsLoadedAheadOfTheBandwidthQueue`, `TestUrgentRepairAndUsersDivideTheBandwidthLimit`, `TestLimitedLoadSendsEachBlockBeforeItWaitsForTheNext`, `TestJobsAddStreamsUpToStreamCountAsBlocksArrive` and `TestSlowRepairThatYieldsToUsersIsRepeatedWithoutYielding`.
- **Cost:** During a late repair, users keep a quarter of a `--bwlimit`, and about a third of another link. A restart discards what its batch had received.
- **Open:** On a link whose queue holds about one packet for each stream (600 kB, MTU 9000 and segmentation offload), 21 of 24 extents remained below k beside uploads, and 6 beside readers. Repair's new connections had to resend about half of their bytes, and the users' old ones few. Nothing slows the users' TCP streams (`TestUploadsYieldToAnUrgentRepairThatReceivesNothing`, expected to fail). The copy of a last replica gets no further connections: on that link, 2 of 60 downloads from its source then failed in two of three runs.
- **Failed attempts:** ending the yielding as soon as a contested link has a lasting queue changed nothing. Depots that limited their users to between an eighth and a quarter of the measured rate ended repair within 75 s in 16 of 16 runs, but [starved users on idle links](urgent-copy-starves-users.md). With a measurement every 30 s, 3 to 18 extents remained, because users refilled 50 MB of socket buffers each time. Leaving users half of the link failed in one of three runs.

## Why more connections gain nothing on the link with MTU 9000

By `ss -ti` and `tc -s`, six users keep 25 to 45 connections on each link, all with BBR, and the queue holds 66 full packets. It stays full, and 8% to 26% of the packets are dropped.
A connection that is running sends whenever one of its packets has left the queue, and loses almost none. One that starts or retransmits by a timer finds no room: many of repair's
had a window of one packet, and resent as much as they delivered. Repair got about 0.5 of 6 MB/s beside uploads, and as little with CUBIC.

Further failed attempts, one run for each figure:

| Change | Beside uploads | Beside reads | Users |
|---|---|---|---|
| None | 23 of 24 below k after 1.2 W | 8 | |
| Segments of 1,460 bytes (`TCP_MAXSEG`) for repair that is behind | 9 | 15 | Uploads failed with "no progress" |
| Clients probe loopback paths for queues too | 23 | 6 | They opened more connections, up to 80 on a link. One upload failed |
| Both | 5 | 8 | |
| While an urgent copy runs, 2 user transfers for each depot and direction move freely, in turns of 3 s. The others get 16 KiB/s. Repair has 12 streams, and all sockets a `TCP_NOTSENT_LOWAT` of 64 KiB | At k after 81 s | At k after 89 s | One of six uploads failed. Of 60 users on idle links, an upload of 2 MiB took up to 74 s. Beside six slow readers, a download took up to 120 s instead of 6 s |
| The same with 4 transfers, 32 KiB/s and 16 streams | At k after 113 s | At k after 73 s | Not measured |

So a bound on the number of transfers does restore repair, but it is not work-conserving: a slow user holds a turn while the link is idle. It needs evidence that this depot's link is the full one.
Retransmissions are no such evidence, because a user's own link and the link at the copy's other end cause them too. The prototype also applied the bound at the source of a last replica.

## Closed

Depots now [limit users while repair is late](../late-repair.md), which replaced the extra connections and the restarts.
