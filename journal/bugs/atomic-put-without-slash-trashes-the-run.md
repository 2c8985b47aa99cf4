# `put --atomic` without a slash sends a run to the trash

- **Found by:** an independent tester (a model).
- **Symptom:** `put --atomic chk00100 /runs/42` replaced the whole run by one checkpoint, and exited 0.
- **Cause:** A publication displaced any entry.
- **Fix:** A destination that holds published outputs is refused, and any other directory with other entries is kept. See [the publication check](../publication-check.md).
- **Test:** `TestAtomicUploadDoesNotReplaceARun`, `TestPublicationCheck/atomic_put_onto_a_run`.
- **Cost:** The client lists an ordinary directory that `--atomic` replaces, and the catalog walks it.
