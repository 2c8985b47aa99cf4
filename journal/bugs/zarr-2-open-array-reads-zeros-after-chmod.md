# An open zarr 2 array reads zeros through s3fs after a `chmod` (open)

- **Found by:** an independent tester (a model).
- **Symptom:** After `chmod 700` of the whole store, a reader that had opened an array got zeros with no error. feb0db8 does the same.
- **Cause:** The gateway closes the connection for a refused chunk only if the array's metadata is still readable.
- **Fix:** None was tried. Closing it for every refused GET of such a key would delay the errors of other private files by about 40 s.
- **Test:** None.
- **Cost:** None.
