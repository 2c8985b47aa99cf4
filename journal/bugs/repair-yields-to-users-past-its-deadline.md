# Beside busy users, repair kept yielding and missed W

- **Found by:** an independent tester (a model).
- **Symptom:** With sites at 6 MB/s and W = 100 s, 21 of 24 extents were below k after 1.2 W beside six uploads, 9 to 11 beside six readers, and 19 to 24 if the network was the limit.
- **Cause:** The pacer only lowered the rate. Every copy but that of a last replica yielded to users, and had one window against all their streams.
- **Fix:** Once a contested link's window is full, or the deadline has passed, copies stop yielding and get four windows. They are still paced. Their sources and target serve them ahead of a `--bwlimit` queue, and limit their users' streams meanwhile. That still failed in 2 of 14 runs on shaped links. In the one that was traced, the first copies timed out, and the penalized site then got a single copy, which yielded for a minute. So that copy no longer yields either. Repair then ended within 75 s in 16 of 16 runs, and in 6 of 6 that began with the penalty.
- **Test:** `TestRepairThatFallsBehindBesideUsersStopsYielding`, `TestOnlyCopyToAPenalizedBusySiteDoesNotYield`, `TestUrgentRepairIsStoredAheadOfTheBandwidthQueue` and `TestUsersYieldASaturatedLinkToAnUrgentCopy`.
- **Cost:** During a late repair or the copy of a last replica, users of those depots get an eighth to a quarter of the rate, even if the copy is slow for another reason.
- **Remainder:** a depot limits only its own users, and cannot tell local readers from remote ones. Traffic to other depots behind the same link is not limited. Not measured.
- **Failed attempts:** ending the yielding as soon as a contested link has a lasting queue changed nothing. Measuring the link every 30 s left 3 to 18 extents, because users refilled 50 MB of socket buffers each time. Leaving users half of the link failed in one of three runs.
