# A new zarr store was unusable below an unfinished run

- **Found by:** an independent tester (a model).
- **Symptom:** After `put --partial`, a write to an analyst's new store in that run raised ENODATA.
- **Cause:** An ended mark on any ancestor counted, although that upload had never written the store.
- **Fix:** A mark above the store counts only if its metadata has a source fingerprint, or its root has a source's mode, as after an import. For an import, an interrupted mark now counts too: a new test read fill values there. The error names the options. The source mode of the metadata was tried first, but every saved file has one.
- **Test:** `test_unfinished_stores.py`, `TestAbsentChunkOfAnUnfinishedZarrStoreIsAnError`.
- **Cost:** None.
- **Still open:** A sparse store that a second `put` adds to such a run needs `partial`: a file does not record its upload.
