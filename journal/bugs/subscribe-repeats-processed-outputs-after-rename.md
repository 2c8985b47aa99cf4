# A save and a rename repeated a whole run

- **Found by:** an independent tester (a model).
- **Symptom:** Five processed and deleted outputs were downloaded and processed again.
- **Cause:** A move gives every entry below it the same link revision, so one new entry made all of them count as new. Followed moves were not stored either.
- **Fix:** Managers also report when an entry got its path relative to the moved directory. The position stores the moves whose scans are unfinished. [A later fix](subscribe-repeats-run-after-several-renames.md) covers several changes in one poll.
- **Test:** `TestRenameAfterASaveRepeatsNoDeletedOutput`, `TestRestartDuringTheScanOfAMovedTreeRepeatsNoDelivery`.
- **Cost:** The new fields `File.relative_link_revision` and `Removal.was_in_place`, and `moves` in `position.json`.
