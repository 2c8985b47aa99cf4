# A failed Python call redirected a later transfer

- **Found by:** an independent tester (a model).
- **Symptom:** After a failed recursive `get`, the same call merged into a directory that the user had created anew, and overwrote files.
- **Cause:** The record of the call named only two paths.
- **Fix:** The record applies only if the destination is unfinished, or each of its files has the size and mtime of its source. An inode number was rejected, because it is reused at once.
- **Test:** `test_repeated_get_resumes_only_in_a_partial_copy`.
- **Cost:** A repeated call lists both trees. If a delivered file has changed at its source, a repeated `get` follows the rule of fsspec, and nests.
