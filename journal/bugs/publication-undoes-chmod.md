# Publication undid a `chmod`

- **Found by:** an independent tester (a model).
- **Symptom:** The owner closed an output while its next version was being saved. That version was published with mode 0644, and without a changed group.
- **Cause:** A staged file that was sent again was limited only by its staged predecessor, and got a later link revision, so the publication took the `chmod` for an earlier one. It also ignored a closed directory that had been moved away.
- **Fix:** `chmod` and `chown` [also change the staged versions](../staged-access.md) of a path, and a publication is always limited by the entry that it replaces.
- **Test:** `TestChmodAndChownReachAFileOutputThatIsSavedAgain`, `TestChmodReachesAStagedDirectory` and `TestPublishedFileIsLimitedByAPredecessorThatArrivedDuringItsUpload`.
- **Cost:** One seek for each ancestor in each `chmod`, and one lookup for each staged version of each entry.
