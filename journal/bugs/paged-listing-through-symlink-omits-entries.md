# A paged listing through a symlink omitted entries

- **Found by:** an independent tester (a model).
- **Symptom:** 2 of 5 entries, with no error.
- **Cause:** The yielded paths were translated, but `StartAfter` was not.
- **Fix:** It is.
- **Test:** `TestPagedListingThroughASymlinkContinues`.
- **Cost:** None.
