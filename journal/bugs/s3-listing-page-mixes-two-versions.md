# A page of an S3 listing mixed two versions

- **Found by:** an independent tester (a model).
- **Symptom:** One page had the ETags of two publications.
- **Cause:** It took two catalog pages, from different snapshots.
- **Fix:** A move between them ends the S3 page. Only a page that has no key yet is read again without that check.
- **Test:** `TestAPI/output-listing`, which needs a race to fail.
- **Cost:** Shorter pages while entries move.
