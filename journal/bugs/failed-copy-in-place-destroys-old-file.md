# A failed copy in place left neither version

- **Found by:** a model.
- **Symptom:** After a write error, a file that may be written but not replaced began with `INCOMPLETE`.
- **Cause:** The old content was overwritten, and nothing kept it.
- **Fix:** It is first copied to a partial file, and written back after an error. A file that did not exist before is removed.
- **Test:** `TestFailedCopyInPlaceLeavesOneWholeVersion`.
- **Cost:** One more copy of the old file, for a copy in place only. Not measured.
- **Left open at first:** SIGKILL or a power cut, and an error if the backup cannot be made or written back. `TestKilledCopyInPlaceLeavesOneWholeVersion` was expected to fail. No fix is possible
  while such a download succeeds. The process may only `write` and `truncate` that inode, and a `write` of several pages can stop at any page, so some state between
  the two versions can be the last. `RENAME_EXCHANGE` and `link` need the right that is missing, `FICLONE` needs a file system with reflinks, and a helper process dies with the job or the host.
  Refusing would fail every download to a share without rename, and into a colleague's files, where `cp` works. The marker keeps the state from reading as either version, and the next `get` repairs it.
- **Later fix:** A copy in place [needs `--inplace`](../download-destinations.md#file-systems-without-locks-and-late-errors). `TestDestinations/tree_of_another_user` checks the refusal.
