# The late move of an emptied output replaced newer files

- **Found by:** an independent tester (a model).
- **Symptom:** A job renamed the emptied `chk1` to `chk5`, and wrote into it. After the watch, `chk5` had the bytes of step 1. No release had this.
- **Cause:** The [move is repeated at the end](moved-emptied-output-is-saved-as-empty.md), and so came after the files that were saved at the new path.
- **Fix:** A move onto remote files is skipped with a notice. So is one of files that the watch has not removed, which took another upload's newer output to the new name. A chain of moves is repeated from its end.
- **Test:** `TestWatch/late_move_keeps_newer_files`, `TestWatch/late_move_leaves_another_upload`.
- **Cost:** After a skipped move, the removed files stay at the old path, and the new path has only the later ones.
