# Cancelling an augment undid a later one

- **Found by:** an independent tester (a model).
- **Symptom:** A file lost the replica for which a second augment had exited 0.
- **Cause:** The second changed nothing, so nothing was credited to it.
- **Fix:** An addition records its user's last request. A cancellation keeps what that asked for, and a withdrawn replica passes to another user who has asked for that count.
- **Test:** `TestCancellationKeepsWhatALaterAugmentAskedFor`.
- **Cost:** About 10 bytes and the site names in each addition. The user who takes over a replica may exceed their quota.
