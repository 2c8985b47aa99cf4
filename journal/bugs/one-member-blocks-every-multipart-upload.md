# One member's `chmod` blocked every multipart upload

- **Found by:** an independent tester (a model).
- **Symptom:** After `chmod -R go-w /` by the first user of multipart uploads, everyone else's failed.
- **Cause:** That user owned the implicit directories, which counted as shared only while they held others' entries.
- **Fix:** They always count as shared.
- **Test:** `TestFirstUserCannotCloseTheMultipartDirectories`.
- **Cost:** None. A member who deliberately creates them with another mode still needs an admin's `chmod`.
