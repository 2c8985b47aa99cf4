# Cancelling a site's drain ended a depot's finished retirement

- **Found by:** an independent tester (a model).
- **Symptom:** A retired depot took replicas again after a drain of its site was cancelled. Its lender then took the disk, and extents fell below k.
- **Cause:** One flag stood for every reason to drain.
- **Fix:** The depot's record has a set of reasons: its site, itself, its retirement. A cancellation withdraws only its own, except that `drain --cancel DEPOT` withdraws all. One that would change nothing fails.
- **Test:** `TestCancelledDrainLeavesTheOtherDrainsOfItsDepots`.
- **Cost:** One field. `depot retire --cancel` no longer ends an admin's drain.
