# Unlisted allocations expired during the hold

- **Found by:** an independent tester (a model).
- **Symptom:** They were lost on depots whose `--max-lease` had been lowered since the backup.
- **Cause:** The next refresh was scheduled by the backup's value.
- **Fix:** A change of a depot's maximum lease or address starts a refresh at once.
- **Test:** `TestHoldFollowsALoweredMaximumLease`.
- **Cost:** None.
