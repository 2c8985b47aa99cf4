# A directory rename stranded hidden sources

**Found by** an independent tester (a model).

**Symptom.** A job renamed its directory while a file had its hidden name. The file stayed hidden (script `directory-rename-strands-hidden-sources`), and what was written to it meanwhile was never saved.

**Cause.** The removal worked by path, and took the missing path for a file that was gone.

**Fix.** It works through a descriptor of the directory, which the removals in one directory share.

**Test.** `TestRemoveFollowsARenameOfItsDirectory`.

**Cost.** The directory must be readable. The descriptor budget bounds the directories with a removal in progress.
