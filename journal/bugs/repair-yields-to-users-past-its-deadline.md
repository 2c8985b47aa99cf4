# Beside busy users, repair kept yielding and missed W (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** With sites at 6 MB/s and W = 100 s, 21 of 24 extents were below k after 1.2 W beside six uploads, 9 to 11 beside six readers, and 19 to 24 if the network was the limit.
- **Cause:** The pacer only lowered the rate. Every copy but that of a last replica yielded to users, and had one window against all their streams.
- **Fix:** Once a contested link's window is full, or the deadline has passed, copies stop yielding and get four windows. They are still paced. A target with `--bwlimit` serves them ahead of its queue. In one run each, 0 extents then remained beside uploads, and 2 beside readers. The single copy that a penalized busy site gets does not yield either.
- **Test:** `TestRepairThatFallsBehindBesideUsersStopsYielding`, `TestOnlyCopyToAPenalizedBusySiteDoesNotYield` and `TestUrgentRepairIsStoredAheadOfTheBandwidthQueue`.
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
