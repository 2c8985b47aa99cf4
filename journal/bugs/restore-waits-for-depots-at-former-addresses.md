# A restore waited for depots at their former addresses

- **Found by:** an independent tester (a model).
- **Symptom:** After depots had moved, a restore stayed staged although their heartbeats arrived.
- **Cause:** The activation used the backup's addresses.
- **Fix:** It prefers those of the heartbeats, as renewal does.
- **Test:** `TestRestoreReachesADepotAtItsNewAddress`.
- **Cost:** None.
