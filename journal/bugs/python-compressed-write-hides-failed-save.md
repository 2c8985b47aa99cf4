# A compressed Python write hid a failed save

- **Found by:** an independent tester (a model).
- **Symptom:** The `with` block ended normally, and no file existed.
- **Cause:** fsspec's codecs do not close the file below them, so it was saved in a finalizer.
- **Fix:** `CompressedWriter` closes both. Still open: a chained `zip://a::depotfs://b` is closed only by the finalizer of fsspec's `ZipFileSystem`, which cannot raise. That finalizer also writes the archive's directory, so no earlier call can save it or learn the outcome. Refusing such URLs would fail every write that succeeds today.
- **Test:** `test_close_of_a_compressed_file_saves_it_or_raises`.
- **Cost:** The result of `open` lacks the codec's own methods. Speed was not measured.
