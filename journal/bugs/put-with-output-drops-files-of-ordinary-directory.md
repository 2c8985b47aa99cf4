# `put --output` drops the files of an ordinary directory

- **Found by:** an independent tester (a model).
- **Symptom:** They went to the trash with no notice.
- **Cause:** A publication displaced any entry.
- **Fix:** A directory with entries that the output lacks stays as `.NAME.~VERSION~`, and `put` says so. See [the publication check](../publication-check.md).
- **Test:** `TestOrdinaryDirectoryWithOtherEntriesIsKept`, `TestPublicationCheck/ordinary_directory_is_kept`.
- **Cost:** The catalog walks a replaced ordinary directory, in bounded steps.
