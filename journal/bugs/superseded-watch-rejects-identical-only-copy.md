# A superseded watch with `--remove-source` exited 6 at identical bytes (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** Two hosts wrote the same `Header`. One's watch was suspended while the other's `put --remove-source` completed the root. It then exited 6, and saved no later output.
- **Cause:** `findPrefix` does not compare a file with an only copy that has another time, and the watch took that for a conflict.
- **Fix:** Before it reports a conflict with an only copy of the same size, the watch compares the digests.
- **Test:** `TestWatch/superseded_watch_accepts_an_identical_only_copy`, `superseded_watch_replaces_no_only_copy`.
- **Cost:** One more read of each such file. The other host's copy stays as `NAME.~VERSION~`, like any only copy that is replaced.

Open (`TestKnownUploadBugs`, expected to fail): a name whose source the watch had already removed. It has no bytes left to compare, so it exits 6.
