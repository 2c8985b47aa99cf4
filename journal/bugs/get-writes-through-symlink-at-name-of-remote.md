# `get DIR LOCAL/` wrote through a downloaded symlink

- **Found by:** an independent tester (a model).
- **Symptom:** `get /u U` delivered the symlink `out`. Its owner replaced it by a directory, and `get /u/out U/` overwrote files in the target, with exit 0.
- **Cause:** REMOTE's name was appended to LOCAL, and the result was opened as if the user had typed it. That also skipped the check of reserved names.
- **Fix:** That last component is treated like any remote name: a symlink is replaced, with a notice. A symlink in LOCAL as it was typed is [another case](get-follows-downloaded-symlink-in-local.md).
- **Test:** `TestGetReplacesADownloadedSymlinkAtTheNameOfItsRoot`, `TestDryRunDoesNotFollowASymlinkAtTheNameOfItsRoot`, `TestGetOfAStateDirectoryDoesNotCreateOne`, and the control `TestGetFollowsASymlinkInLocalPath`.
- **Cost:** A user's own symlink at `LOCAL/DIR` is replaced too, as by rsync. `get DIR LOCAL/DIR` follows it.
