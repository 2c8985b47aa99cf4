# A locked file was deleted on a full disk

**Found by** an independent tester (a model).

**Symptom.** A writer on another host held a lock, and `--remove-source` deleted its file when the disk was full or the name long.

**Cause.** The lock was tested only under the hidden name, which the file had not got.

**Fix.** The last check before the unlink always tests the lock.

**Test.** `TestRemoveTestsTheLockOfAFileThatCannotBeHidden`.

**Cost.** On a full disk, a writer that asks for its lock during that check may be refused.
