# Beside busy users, repair kept yielding and missed W (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** With sites at 6 MB/s and W = 100 s, 21 of 24 extents were below k after 1.2 W beside six uploads, 9 to 11 beside six readers, and 19 to 24 if the network was the limit.
- **Cause:** The pacer only lowered the rate. Every copy but that of a last replica yielded to users, and had one window against all their streams.
- **Fix:** Once a contested link's window is full, or the deadline has passed, copies stop yielding and get four windows. They are still paced. A target with `--bwlimit` serves them ahead of its queue. In one run each, 0 extents then remained beside uploads, and 2 beside readers. The single copy that a penalized busy site gets does not yield either.
- **Test:** `TestRepairThatFallsBehindBesideUsersStopsYielding`, `TestOnlyCopyToAPenalizedBusySiteDoesNotYield` and `TestUrgentRepairIsStoredAheadOfTheBandwidthQueue`.
- **Cost:** Users of those sites are slower during a late repair, and during the copy of a last replica. Not measured.
- **Open:** where the network is the limit, the same change left 24 of 24 below k beside uploads. Nothing slows the users' TCP streams (`TestUploadsYieldToAnUrgentRepairThatReceivesNothing`, expected to fail). A source also gives a late copy no more than a user's share.
- **Failed attempts:** ending the yielding as soon as a contested link has a lasting queue changed nothing. Depots that limited their users to between an eighth and a quarter of the measured rate ended repair within 75 s in 16 of 16 runs, but [starved users on idle links](urgent-copy-starves-users.md). With a measurement every 30 s, 3 to 18 extents remained, because users refilled 50 MB of socket buffers each time. Leaving users half of the link failed in one of three runs.
