# A `get` with a pattern left the label of the former version

- **Found by:** an independent tester (a model).
- **Symptom:** After version 2 was downloaded with `--exclude`, a `get` of version 1 exited 0 with files of both. No release had that, but each repeat of the second `get` also moved the user's files.
- **Cause:** The copy was changed and kept its label, which downloads now trust.
- **Fix:** It gets a label of the new version and the patterns, which counts as that version only for the same patterns.
- **Test:** `TestGetWithAPatternLabelsACopyOfAnotherVersionAsPartlyReplaced`.
- **Cost:** The first later download with other patterns moves the copy's extra entries aside.
