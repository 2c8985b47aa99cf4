# A superseded watch changed the later job's outputs, log and symlink

- **Found by:** an independent tester (a model).
- **Symptom:** After reporting a conflict, a watch added its files to the later job's output, which read as whole, moved that job's directory, and replaced its log. It replaced that job's symlink and exited 0. No release had this.
- **Cause:** [A fix](superseded-watch-saves-no-later-output.md) let the watch go on after a conflict, and protected only equal names with other bytes. It took a remote symlink for an unused path.
- **Fix:** The first conflict ends the watch with exit code 6, and a differing symlink is a conflict.
- **Test:** `TestWatch/superseded_watch_changes_nothing_after_a_conflict`, `superseded_watch_replaces_no_later_output/latest`.
- **Cost:** A host that only shares a name with the other upload saves no later output until its watch is started again.
