# An abandoned recovery served a second catalog, or replaced the working one

- **Found by:** an independent tester (a model).
- **Symptom:** `manager recover` ran on a host that then failed, and again on another. When the first returned, it led its own group. If it had been recovered twice, all managers adopted its catalog.
- **Cause:** Groups of the same epoch ignored each other, and every run of `recover` raised the epoch.
- **Fix:** A rebuilt group with several voters tells a non-member to stop if that has the same epoch, or is one that it has removed. The membership records the last 64 removed names.
- **Test:** `TestAbandonedRecoveryStopsWhenItReturns`.
- **Cost:** None.
- **Failed attempt:** making a repeated `recover` do nothing until the manager has started. A second tester (a model) started it in between, and the catalog was replaced again.
