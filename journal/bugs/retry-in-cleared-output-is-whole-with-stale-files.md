# An output that was cleared and written again read as whole with both attempts

- **Found by:** an independent tester (a model).
- **Symptom:** After `rm plt1/*` and a retry with other names, `get` exited 0 with the files of both. So it did after `Level_0/` was deleted and `Level_1/` overwritten. No release had this.
- **Cause:** The [fix for deleted markers](deleted-marker-fails-a-successful-run.md) took all deleted files for markers if one name had no number, and all numbered subdirectories for a rotation.
- **Fix:** Only a name such as `RUNNING` or `*.lock` is a marker, and it accounts only for itself, in an unfinished output. An overwrite in a series of subdirectories ends its rotation.
- **Failed attempt:** `pid` counted as a marker, also in a finished output, but it names particle IDs too.
- **Test:** `TestWatch/cleared_output_is_no_addition`, `TestWatch/finished_output_has_no_marker`.
- **Cost:** A job that deletes all saved files of an output, such as those that it has merged or compressed, and then writes there, exits 6.
