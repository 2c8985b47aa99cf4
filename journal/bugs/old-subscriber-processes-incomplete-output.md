# An old subscription processed an incomplete output

- **Found by:** an independent tester (a model).
- **Symptom:** A subscription of the third or fourth release ran `--exec` on `.NAME.~incomplete~` after the managers were upgraded.
- **Cause:** Only newer clients skip that name, and the upgrade steps left subscriptions for last.
- **Fix:** The managers tell a follower or subscription that does not ask for staged outputs to upgrade, and the steps name `subscribe`.
- **Test:** `TestFollowerThatKnowsNoStagedOutputsIsToldToUpgrade`.
- **Cost:** `get --follow` and `subscribe` of releases before the fifth stop with an error.
