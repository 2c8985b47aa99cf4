# A renamed version with fewer files failed every later job

- **Found by:** an independent tester (a model).
- **Symptom:** A job renamed a smaller version into place and was killed. Each later job exited 6, and the run stayed unfinished.
- **Cause:** An inherited version is not declared whole, so the catalog refused it, and the refusal failed the pass.
- **Fix:** A watch without parts does not seal it. It stays as `.NAME.~incomplete~` and on scratch, the published version stays, and the run closes. [Declaring it whole](../signals-and-sources.md) could publish a part.
- **Test:** `TestDoubtfulOutputsStayIncomplete`.
- **Cost:** Only `put --atomic` publishes that version. A job that itself renames a smaller version with an old file into place still exits 6, and so do parts.
