# A `get` after a shard moved the user's files out of a new directory

- **Found by:** an independent tester (a model).
- **Symptom:** The directory had been created after an abandoned shard, and had replaced nothing. No release had this.
- **Cause:** Every directory that was newer than the first shard counted as replaced.
- **Fix:** An ordinary one counts only if its copy has a label, or something has left the tree since.
- **Test:** `TestGetAfterAShardLeavesUserFilesInANewDirectory`.
- **Cost:** An unrelated removal in the tree still has that effect, with a notice.
