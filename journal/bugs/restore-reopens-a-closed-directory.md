# A restore reopened a closed directory

- **Found by:** an independent tester (a model).
- **Symptom:** The recreated parent had its mode and group from before a `chmod` or `chown`.
- **Cause:** It took those of the time of the removal.
- **Fix:** A later tombstone of the same owner limits the mode and supplies the group, whoever restores.
- **Test:** `TestRestoreDoesNotReopenAClosedParent`.
- **Cost:** None known.
