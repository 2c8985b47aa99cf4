# Writes by tile replace the removed chunks of a zarr store

- **Found by:** an independent tester (a model).
- **Symptom:** The second tile created `rho/c/1/` again, and replaced the first. Readers got fill values.
- **Cause:** Only a subset was refused, not disjoint files.
- **Fix:** `next` declares nothing once the attempt has published and removed the predecessor. See [the publication check](../publication-check.md).
- **Test:** `TestNextSaysNothingOnceTheAttemptHasRemovedTheSource`, `TestPublicationCheck/next_after_a_removal`.
- **Cost:** Such a job exits 6, and its run stays unfinished.
