# A file that was deleted just after its output's rename went to the trash

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv plt1.tmp plt1; mv plt1/a /tape/`, `plt1` read as whole without `a`. No release had this.
- **Cause:** The [fix for deleted locks](deleted-marker-fails-a-successful-run.md) guessed the order of two changes that one scan found. It also took a file of that name which another host had saved.
- **Fix:** A rename removes no saved file. A deleted lock is accounted for, and any other deleted file leaves the output unfinished.
- **Failed attempt:** Trashing only what an earlier scan had seen deleted. The rename of `out.tmp` then trashed the finished outputs that the job had deleted below it, and left them empty and whole.
- **Test:** `TestWatch/unordered_deletion_keeps_the_saved_file`, `deletion_keeps_the_file_of_another_host` and `renamed_parent_keeps_deleted_outputs`.
- **Cost:** A lock stays in the output.
