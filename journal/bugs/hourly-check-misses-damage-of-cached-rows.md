# The hourly check missed damage to cached rows

- **Found by:** a model, from reading the code.
- **Symptom:** A flipped bit in a table file passed the check of the rows. It would have shown only at the next start, when other managers' copies may be damaged too.
- **Cause:** The scan reads Pebble's block cache, and the kernel's page cache.
- **Fix:** Each hour a manager also drops its table files from the page cache, and checks their blocks' checksums with a reader that has no cache.
- **Test:** `TestDamageOfCachedRowsIsFound`.
- **Cost:** One read of the catalog from disk each hour. Not measured.
