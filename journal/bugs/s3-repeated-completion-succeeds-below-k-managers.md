# A repeated completion succeeded below k manager sites

- **Found by:** an independent tester (a model).
- **Symptom:** A completion got 503 because a manager died, and its retry got 200 while that manager was still dead.
- **Cause:** The retry was answered from a lookup, which needs only a quorum.
- **Fix:** The retry first commits an empty temporary file with the object's k, which proves that the earlier entries of the log are synced at k sites. A commit of the object's own attributes was rejected: it could undo a concurrent change of metadata.
- **Test:** `TestMultipartDurability`.
- **Cost:** A retry takes two more changes of the catalog, and gets 503 whenever an empty upload is refused.
