# A file that was deleted just after its output's rename went to the trash

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv plt1.tmp plt1; mv plt1/a /tape/`, `plt1` read as whole without `a`. No release had this.
- **Cause:** The [fix for deleted locks](deleted-marker-fails-a-successful-run.md) guessed the order of two changes that one scan found. It also took a file of that name which another host had saved.
- **Fix:** The deletion must come from an earlier scan than the rename, and the remote file must have the identity of the deleted one. Otherwise the file stays.
- **Test:** `TestWatch/unordered_deletion_keeps_the_saved_file`, `TestWatch/deletion_keeps_the_file_of_another_host`.
- **Cost:** If one scan finds both changes, a lock stays in the output, and any other file leaves it unfinished.
