# A late part keeps an output unfinished until the run ends (open)

- **Found by:** an independent tester (a model).
- **Symptom:** One host adds a part or a file to an output that is closed. `get` exits 6 with everything saved, until the other watches end. The release feb0db8 exited 0.
- **Cause:** A host that has closed its mark looks like one that has not begun, and declares no empty part in its own series.
- **Fix:** None attempted. The host would have to declare again that its part is finished, which is wrong if all hosts are about to rewrite the output.
- **Test:** `TestWatch/late_part_is_finished_during_run`, expected to fail.

The same happened when the last part came from a watch with an `--exclude` that the first host lacked. By the code, it closes only its own mark,
usually before the first host has seen it. That depends on timing, so it has no test of its own.
