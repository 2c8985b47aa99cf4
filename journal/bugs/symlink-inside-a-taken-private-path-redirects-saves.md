# A symlink inside a taken private path redirected saves

- **Found by:** an independent tester (a model).
- **Symptom:** A job saved public files in another user's directory, through a symlink that this user had put below the job's former private path. The check against that also refused ordinary trees whose symlink had the name of a colleague's former subdirectory.
- **Cause:** Only the write of a symlink was checked, and only at a path that had been a directory. A moved tree, or a new name, passed.
- **Fix:** The manager flags such a symlink for the user whose path it was, and that user's clients refuse to follow it to a destination. Reads follow it. The check on writes no longer applies inside the caller's own directory.
- **Test:** `TestSymlinkInAMovedTreeDoesNotTakeAPrivatePath`, `testSymlinkAtTakenPrivatePath`.
- **Cost:** Lookups for each ancestor of another user's symlink in `StatBatch`. Not measured. Clients of earlier releases ignore the flag.
