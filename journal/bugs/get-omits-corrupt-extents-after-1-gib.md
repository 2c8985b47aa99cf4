# A download omitted corrupt extents after 1 GiB was missing

- **Found by:** an independent tester (a model).
- **Symptom:** Shown only in the test: the error did not name an extent whose second block was corrupt in every replica.
- **Cause:** Only the last block of each further extent was read, so that false lengths fail quickly.
- **Fix:** If that block is present, the rest is read too. `cat` had the same limit, and now reads each extent until it fails.
- **Test:** `TestExtentWithACorruptMiddleBlockIsNamedAfterManyMissingOnes`. `TestFileWithManyFalseExtentLengthsIsOnlyProbed` demanded the single block, and now bounds the requests: about 800 with probes, 20,077 without.
- **Cost:** A failing download reads all the readable extents of the file; not measured.
