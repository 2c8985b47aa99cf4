# A slow repair was restarted at one site after another, and missed W

- **Found by:** an independent tester (a model). It was never released.
- **Symptom:** With 21 candidate sites at `--bwlimit 1MB`, W = 80 s and one reader, a copy that needs 34 s was unfinished after 1.2 W. The file was lost with two more sites.
- **Cause:** The [restart of a slow copy that yields](repair-yields-to-users-past-its-deadline.md) marked only its target's site as behind. The next attempt preferred another site, yielded again, and was cancelled again. The first copy would also have met its deadline.
- **Fix:** The extents are marked too, so each is restarted at most once in W. A copy runs on if it will meet its deadline, is half complete, or will meet W only without a restart. A restarted copy is not paced, because its bytes have been charged. The tester's case is repaired after 45 s. With W = 54 s it took 47 s, and 57 s in an earlier revision that restarted and paced it.
- **Test:** `TestRestartedRepairDoesNotYieldAtAnotherSite`, `TestRestartedRepairIsNotPacedAgain` and `TestYieldingRepairIsRestartedOnlyIfItIsLateAndLosesLittle`.
- **Cost:** None measured. Beside six users, repair ended after 65 to 90 s in five runs, as before.
