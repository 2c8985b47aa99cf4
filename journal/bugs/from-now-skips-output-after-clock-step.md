# `--from-now` skipped an output after a step of the clocks

- **Found by:** an independent tester (a model).
- **Symptom:** A subscription that first started in an outage never delivered an output that was published 5 s later, if clocks differed or stepped by 30 s.
- **Cause:** The manager compared its own wall clock with that of the change's proposer.
- **Fix:** A change also counts as later if this manager has applied it later, by its monotonic clock.
- **Test:** `TestChangeOfAProposerWithASlowClockIsNotTakenForOlder`.
- **Cost:** A manager that was behind makes the subscription deliver too much. One that has restarted since the subscription's start still has only wall clocks.
