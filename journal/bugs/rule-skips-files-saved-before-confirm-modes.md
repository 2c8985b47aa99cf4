# A rule skipped files that were saved before `confirm-modes`

- **Found by:** an independent tester (a model).
- **Symptom:** Another user's rule never pinned files that were saved between a restore and `confirm-modes`, and a `chmod` in that time removed its pins.
- **Cause:** A rule records no gap below a directory that its owner cannot list, so no retry was due.
- **Fix:** A refusal that only unconfirmed modes cause withdraws no pin, and records a gap that names no entry, so the rule retries.
- **Test:** `TestRuleKeepsItsPinsAndCatchesUpAfterModesAreConfirmed`.
- **Cost:** The new files are pinned at the rule's next retry, a minute after the confirmation or later in a large tree.
