# The advice for lost files and for a full pool did not end the problem

- **Found by:** an independent tester (a model).
- **Symptom:** After the advised `rm` or `put`, `status --check` still exited 5. During the hold, `status` advised removing files, which frees nothing then.
- **Cause:** Lost content in the trash counts too, and no room is made during the hold.
- **Fix:** Only the advice changed: it names `trash empty` and `catalog release`. The release itself has a [fix of its own](release-waits-for-revoked-depots.md).
- **Test:** None.
- **Cost:** None.
