# A repeated `trash restore` selected an earlier tree

- **Found by:** an independent tester (a model).
- **Symptom:** A quota interrupted the restore of a tree that was removed file by file. The trash also had an earlier `rm -r` of that path. The repetition exited 1 with "exists; move it away".
- **Cause:** The files count as a tree of their own only if the path has no data, and the first attempt had put some there.
- **Fix:** They also do while the caller has the upload of that restore open. `ListUploads` gives the sources of the caller's uploads.
- **Test:** "an interrupted restore" in `TestPermissionsAreEnforcedAsShown`.
- **Cost:** One more request, if the trash has both and the path has data.
