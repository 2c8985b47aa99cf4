# `uploads abort` closed another member's run

- **Found by:** an independent tester (a model).
- **Symptom:** The first user of `/runs` aborted her own upload there. A colleague's watch, silent for 12 s, had its run closed, and the tree of a killed `put` read as finished.
- **Cause:** The owner of a directory cleared other users' marks on it, unasked, and the owner of an implicit parent is only its first user.
- **Fix:** Other users' marks need `--all-users`. On a directory with mode 1777, only their owner or an admin clears them, or closes them by another upload.
- **Test:** `TestAbortClosesAnotherUsersRunOnlyOnRequestAndNeverInASharedDirectory`.
- **Cost:** One flag. A script that relied on the old effect must pass it.
