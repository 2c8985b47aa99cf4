# An abandoned recovery served a second catalog, or replaced the working one

- **Found by:** an independent tester (a model).
- **Symptom:** `manager recover` ran on a host that then failed, and again on another. When the first returned, it led its own group. If it had been recovered twice, all managers adopted its catalog.
- **Cause:** Groups of the same epoch ignored each other, and every run of `recover` raised the epoch.
- **Fix:** A group with several voters tells a non-member of the same epoch to stop. Repeating `recover` before the manager has started changes nothing.
- **Test:** `TestAbandonedRecoveryStopsWhenItReturns`.
- **Cost:** None.
