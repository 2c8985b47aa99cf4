# Each absent zarr chunk cost two round trips

- **Found by:** an independent tester (a model).
- **Symptom:** 3,000 lookups of absent chunks in a mount took 13.8 s on loopback, and 0.10 s in the last release.
- **Cause:** Each looked up all its ancestors, and then itself, at the managers.
- **Fix:** `zarrchunk.ResultCache` keeps the result for a directory until the name cache learns of any change, and for at most 2 s. The same lookups take 0.10 s. Caching the ancestors themselves was rejected: leases up to `/` would delay every writer.
- **Test:** `TestAbsentChunkOfAFinishedStoreNeedsNoRequest`.
- **Cost:** One round trip per directory and renewal of the lease. For up to 2 s after an upload begins, a chunk that the finished store lacked may still read as absent.
- **Still open:** The gateway, and Python for a chunk whose directory is absent too, use no name cache and pay the round trips.
