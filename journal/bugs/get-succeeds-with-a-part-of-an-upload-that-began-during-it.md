# A long `get` missed an upload that began during it

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with 28 of the 2,000 files of an interrupted upload.
- **Cause:** Marks were checked only when a directory was first listed, but later pages come from later revisions.
- **Fix:** Each continuation names the marked directories above its cursor. `get` and `checksum` count them. `export` fails, since it has written their records already. A separate lookup was rejected: the upload could finish between the page and the lookup.
- **Test:** `TestUploadThatBeginsDuringAListingFailsItsReader`.
- **Cost:** The new field `ListResponse.unfinished_ancestors`, which needs upgraded managers. Speed not measured.
