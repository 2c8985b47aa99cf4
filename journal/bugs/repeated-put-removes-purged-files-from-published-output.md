# A repeated `put` removes purged files from a published output

- **Found by:** an independent tester (a model).
- **Symptom:** After a purge of scratch, a plain `put` replaced an output by the remainder, and exited 0.
- **Cause:** The catalog refused a subset only from a watch.
- **Fix:** It refuses any undeclared version that lacks an entry. `--atomic` refuses a run. See [the publication check](../publication-check.md).
- **Test:** `TestVersionLacksAnEntryOnlyOnADeclaration`, `TestAtomicUploadDoesNotReplaceARun`, `TestPublicationCheck/purged_source_replaces_nothing`.
- **Cost:** A plain `put` of an output with other names exits 6.
