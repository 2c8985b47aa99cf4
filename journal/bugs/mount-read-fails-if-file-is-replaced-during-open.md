# A read in a mount failed if the file was replaced during its open

- **Found by:** an independent tester (a model).
- **Symptom:** `open` succeeded, and `read` gave EIO.
- **Cause:** The open ignored that it had got no extents.
- **Fix:** It returns ESTALE, and the kernel's repeated lookup fetches the extents with the entry.
- **Test:** `TestMountDistinguishesReplacements`.
- **Cost:** Lookups of that path bypass the cache for a minute.
