# A repeated recursive Python call nested the tree

- **Found by:** an independent tester (a model).
- **Symptom:** After a kill, the same call wrote `copy/source/`.
- **Cause:** fsspec's rule for an existing directory applied to the one that the first call had created.
- **Fix:** A call that creates its destination has a record in `~/.cache/depotfs` until it succeeds, and its repetition uses the same destination.
- **Test:** `test_repeated_call_resumes_in_the_directory_that_it_has_created`.
- **Cost:** It does not help on a host with another or a read-only home.
