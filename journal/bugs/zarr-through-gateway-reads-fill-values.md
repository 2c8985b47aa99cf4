# zarr read fill values through the gateway

- **Found by:** an independent tester (a model).
- **Symptom:** With s3fs, an unsaved chunk of an unfinished store read as zeros.
- **Cause:** s3fs sends a HEAD first, and only GET checked the store.
- **Fix:** HeadObject checks it too. The lookups of writes do not.
- **Test:** `TestAbsentChunkOfAnUnfinishedZarrStoreIsAnError`.
- **Cost:** A client that sends a HEAD before it adds a chunk to an unfinished store needs `gateway --partial`. A HEAD of an absent numeric name takes two more round trips; not measured.
