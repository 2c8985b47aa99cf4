# A repeated removal replaces an output by its remainder

- **Found by:** an independent tester (a model).
- **Symptom:** After `--remove-source --include`, or a killed removal with `--retention`, the next `put` published what was left.
- **Cause:** A subset was a new version unless each file was an unchanged only copy.
- **Fix:** A subset is a new version only with `--atomic`, and not if its files are those whose removal has begun. See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/remainder_of_a_removal`.
- **Cost:** None.
