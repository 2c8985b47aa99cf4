# Writing a zarr store removed another

- **Found by:** an independent tester (a model).
- **Symptom:** Creating `flux_[OIII].zarr` removed `flux_O.zarr`.
- **Cause:** zarr removes paths that need not exist, and `_rm` expanded a missing name as a pattern.
- **Fix:** `_rm` expands nothing. The blocking `rm` and `mv` keep `*` and `?`, which released programs use, and take brackets literally.
- **Test:** `test_zarr_store_name_is_not_a_pattern`, `test_brackets_are_literal_in_rm_and_mv`.
- **Cost:** Character classes need `glob` first.
