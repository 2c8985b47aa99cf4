# A restored file kept its expiry

- **Found by:** an independent tester (a model).
- **Symptom:** A file or tree that was removed and restored before its retention ended went to the trash again.
- **Cause:** Only the expiry itself cleared `ExpiresAt`.
- **Fix:** An entry records its last restore, and passes it to the descendants that it had then. An expiry that was set earlier is void, so a restore needs no walk.
- **Test:** `TestRestoreVoidsOnlyEarlierExpiries`.
- **Cost:** One field in restored entries. A restore by an earlier release is not recorded.
