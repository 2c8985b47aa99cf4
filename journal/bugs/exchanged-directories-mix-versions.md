# Directories that were exchanged under a watch mixed two versions

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv chk t; mv chk_new chk; mv t chk_new` within one scan, each remote directory had files of both, and `get` exited 0. With numbered names the run stayed unfinished.
- **Cause:** An exchange has no order of two renames, so it was omitted. A longer cycle was repeated in an order that moved one directory twice.
- **Fix:** The renames of a cycle are replaced by those of the entries in its directories. A name that all of them have is saved again.
- **Test:** `TestWatch/exchanged_directories_keep_their_own_files`.
- **Cost:** One rename for each entry that only some of the directories have; not measured.
