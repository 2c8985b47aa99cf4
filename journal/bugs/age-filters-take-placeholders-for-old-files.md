# Filters by age took placeholders for old files

- **Found by:** an independent tester (a model).
- **Symptom:** `rclone delete --min-age 30d` deleted the new files of an open run, and `rclone copy --max-age 24h` exited 0 without them.
- **Cause:** The fix of `rclone-move-deletes-sources-of-placeholders` gave each placeholder the time 0.
- **Fix:** A placeholder, and a lost file in the gateway, is one second older than its source. Declarations carry mod times, and the unfinished marker has the current time. The current time for all was rejected: `rclone move --update` would again delete unsaved sources.
- **Test:** `TestPlaceholderIsOlderAndLongerThanItsSourceAndItsPredecessor`, `TestLostFileLooksLikeNoCopyOfItsSource`.
- **Cost:** About 5 bytes for each missing name. `Last-Modified` of a placeholder follows its source, not its arrival. An unsaved name without a declared time still has the time 0.
