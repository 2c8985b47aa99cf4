# A moved directory read as whole without its removed files, if its name was used again

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** `--remove-source` had emptied `plt1`. The job moved it to `plt1.old.77` and wrote `plt1` again. The remote `plt1.old.77` was empty and whole.
- **Cause:** A write at the old path made the watch forget the move, so the last pass took the directory for a new, empty one.
- **Fix:** The watch remembers the identity of each emptied output that has left its path. It skips that directory with a notice, unless it has repeated the move. The files stay under the old name, as `plt1.~VERSION~`.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/moved_output_is_not_saved_as_empty`.
- **Cost:** One map entry for each such output. It needs a file system with creation times.

Open (`TestKnownUploadBugs`, expected to fail): after `mv output output_old; mkdir output` between two jobs, the removed files stay in the remote `output`. The catalog has no inode numbers of directories, so without creation times the next `put` sees the same as after `mkdir output_old; mv output/* output_old`, where moving them would be wrong. A rule that compares creation times with those of the removed files was not tried.
