# A paged S3 listing lacked the marker of an upload that began during it

- **Found by:** an independent tester (a model).
- **Symptom:** The listing had some files of the upload and no `!UNFINISHED`, so a copy succeeded.
- **Cause:** The marker sorts before the position of the listing.
- **Fix:** The gateway remembers the positions of listings that have had no marker. Their next page has it under a name that sorts after the last key, such as `a!UNFINISHED`. The continuation token of version 2 holds that state too, for another gateway. Version 1 has no token.
- **Test:** `upload-during-list` and `two-gateways-list` of `TestAPI`.
- **Cost:** Up to 32,768 positions in memory. Below a prefix with unfinished trees, each later page takes a request for each directory above its start; not measured. A listing of version 1 that continues at another gateway, or after a restart, is not covered.
