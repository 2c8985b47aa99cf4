# zarr read an unlisted directory as fill values

- **Found by:** an independent tester (a model).
- **Symptom:** put could not list a directory of chunks, and zarr read them as fill values.
- **Cause:** The unknown rest of a directory gave no placeholder.
- **Fix:** Every absent path there, or below a declared subdirectory that does not exist, is a placeholder. A mount fails its lookup.
- **Test:** `TestAbsentPathThatAnUploadMayYetDeclareIsAPlaceholder`.
- **Cost:** An absent name in a marked directory takes a request, although the listing is cached. zarr 2 on a mount still takes the failed lookup for absence.
