# No copy could be made of an extent with over 64 replicas

- **Found by:** an independent tester (a model).
- **Symptom:** `augment` from 65 to 66 replicas timed out.
- **Cause:** The request named every replica as a source, and a depot accepts 64.
- **Fix:** The reconciler and the upload engine name at most 64.
- **Test:** `TestCopyNamesNoMoreSourcesThanADepotAccepts`, for the reconciler.
- **Cost:** None.
