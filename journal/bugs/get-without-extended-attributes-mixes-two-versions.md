# Without extended attributes, `get` mixed two versions of an output

- **Found by:** an independent tester (a model).
- **Symptom:** A new version only dropped files. A repeated `get` left them, and exited 0.
- **Cause:** The copy's version was recorded only in an extended attribute.
- **Fix:** Where those are unsupported, [the label](../version-of-a-local-copy.md) is the name of an empty, hidden directory in the copy.
- **Test:** `TestRepeatedGetDetectsAVersionThatChangesNoFileWithoutExtendedAttributes`.
- **Cost:** Two directories in each such copy, which `diff -r` shows. A copy that an earlier release has made has no label.
