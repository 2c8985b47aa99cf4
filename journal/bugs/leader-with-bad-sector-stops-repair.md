# A leader with a bad sector stopped repair

- **Found by:** an independent tester (a model).
- **Symptom:** One block of the leader's catalog returned EIO. It stayed the leader beside four healthy managers, repair stopped, and later site losses lost extents.
- **Cause:** The fail-stop file system wrapped only writes, and Pebble does not treat EIO as corruption, so each reader logged the error and went on.
- **Fix:** Reads of the catalog and the Raft log fail-stop too, with the new fault `unreadable`. The manager first retries with its own copy, and replaces it after a second fault in a row. Treating it as damage at once was rejected: a passing error at every manager would then need an operator.
- **Test:** `TestUnreadableTableCausesAnExit`. The replacement after a second fault needs FUSE, and was checked only with the tester's script.
- **Cost:** One passing read error restarts the manager, which leaves the group for about 2 s and the check of its rows.
