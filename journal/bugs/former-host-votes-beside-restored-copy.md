# After a restore at a new address, the former host returned as a second voter of one name

- **Found by:** an independent tester (a model).
- **Symptom:** Both processes voted as one manager. In a partition each side had a majority, and a file that one side had saved was lost.
- **Cause:** `--address` kept the name, and the credentials on the former host stayed valid.
- **Fix:** A rebuild at a new address takes a new name, and removes the former one from the group, so that host exits.
- **Test:** `TestFormerHostOfAManagerThatWasRestoredElsewhereIsExpelled`.
- **Cost:** The manager is then called `restored-ID`.
