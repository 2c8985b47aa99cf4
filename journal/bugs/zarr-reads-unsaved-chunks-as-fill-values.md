# zarr read unsaved chunks as fill values

- **Found by:** an independent tester (a model).
- **Symptom:** Wrong values with no error, after a killed put or watch.
- **Cause:** zarr lists no directory, so it never sees the unfinished marker.
- **Fix:** Package `zarrchunk` checks the marks above an absent chunk, and then looks the chunk up again. A first attempt read only the nearest directory's cached marker, and missed `put --partial`, which marks only the root.
- **Test:** `test_absent_chunk_is_an_error_only_in_an_unfinished_store`, `TestAbsentChunkOfAnUnfinishedZarrStoreIsAnError`, `TestMountReportsAnAbsentChunkOfAnUnfinishedZarrStore`.
- **Cost:** An absent name that looks like a chunk takes two more round trips, and a request for each ancestor, in a finished tree too. Sparse arrays in unfinished trees need `partial`. Not measured.
