# A superseded watch overwrote the run of a later job

- **Found by:** an independent tester (a model).
- **Symptom:** A watch was suspended while a requeued job completed the run. It then replaced some outputs with its older ones, and `get` exited 0. No release had this.
- **Cause:** A superseded upload [opens a new session](other-hosts-put-ends-a-silent-watch.md), whose last pass replaces every file that differs.
- **Fix:** Before that session, it compares the files that were saved since its last known revision with its source. If one differs, it exits 6 and changes nothing. A watch also [checks its later files](superseded-watch-saves-no-later-output.md).
- **Failed attempt:** Comparing logs too ended the watch of a host that only shared the name `job.log`.
- **Test:** `TestWatch/superseded_watch_keeps_the_later_job`, `TestWatch/silent_watch_shares_a_log_name`.
- **Cost:** One listing of the tree after an upload is superseded; not measured.
