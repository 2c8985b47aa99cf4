# dask read incomplete and replaced outputs

- **Found by:** an independent tester (a model).
- **Symptom:** `read_parquet` of a finished run included `.NAME.~incomplete~` and `.NAME.~VERSION~`.
- **Cause:** Only a leading dot hid them, which fsspec ignores.
- **Fix:** Listings in place omit such names. A lookup still finds them, past the name cache.
- **Test:** `TestListingInPlaceOmitsKeptVersionsThatALookupFinds`, `TestMountDistinguishesReplacements`.
- **Cost:** A user's own `.NAME.~incomplete~` or `.NAME.~unclosed-ID~` is hidden too.
