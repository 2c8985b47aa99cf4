# A late part kept an output unfinished until the run ended

- **Found by:** an independent tester (a model).
- **Symptom:** One host added a part or a file to an output that was closed. `get` exited 6 with everything saved, until the other watches ended. The same happened when the last part came from a watch with an `--exclude` that the first host lacked.
- **Cause:** A host that has closed its mark looks like one that has not begun. A watch with other patterns closed only its own mark, before the first host had seen it.
- **Fix:** A watch that only adds files to an output that became whole during it waits for no other host. After an overwrite it still waits, because all hosts may be writing another version. The last part names the uploads that it has awaited, and the catalog closes their marks whatever their patterns.
- **Test:** `TestWatch/late_part_is_finished_during_run`, `last_part_with_other_patterns_finishes_output`, `TestLastPartClosesTheNamedMarksOfOtherSelections`.
- **Cost:** One more listing of such an output; not measured. New: `Declaration.other_upload_ids`.
