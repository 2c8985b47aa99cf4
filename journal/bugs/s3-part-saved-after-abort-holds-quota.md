# A part outlived the abort of its upload

- **Found by:** an independent tester (a model).
- **Symptom:** An UploadPart in flight during the abort got 200, and its part held quota for 7 days.
- **Cause:** The upload's record was checked only before the body.
- **Fix:** UploadPart checks the record again after its commit, and purges the part if that is gone. The abort lists the parts once more after it has purged the record. If the gateway dies in between, retention still removes the part.
- **Test:** `part-during-abort` of `TestAPI` in `test/s3`.
- **Cost:** One more lookup for each part, and one more listing for an abort. Not measured.
