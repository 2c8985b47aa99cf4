# One I/O error made readable extents count as missing

- **Found by:** an independent tester (a model).
- **Symptom:** 19 to 38 missing extents instead of 1.
- **Cause:** A depot that kept answering with an I/O error for one replica was remembered as timed out, and asked for nothing else.
- **Fix:** A depot whose last answer was a fault of that replica is not remembered.
- **Test:** `TestIOErrorOfOneReplicaLeavesItsDepotInUse`.
- **Cost:** If the last copies of many extents all give I/O errors, each batch of them is retried for `--timeout`. Not measured.
