# The gateway, Python and Go's `WriteRange` omitted corrupt extents

- **Found by:** a model.
- **Symptom:** Shown in the test: the error named 1 of 3 missing extents, and did not say that there could be more.
- **Cause:** Only `cat` read more than the first block of each later extent.
- **Fix:** All read the rest of the range. An HTTP response does so for 5 s, because its client would time out, and then reads first blocks. The error of an incomplete search says that it is.
- **Test:** `TestStreamNamesExtentsThatAreCorruptAfterTheirFirstBlock`, `TestOnlyAResponseCutsTheSearchForMissingExtentsShort`.
- **Cost:** A failing `WriteRange`, `checksum` or S3 copy reads the rest of its range first. A failing response ends about 5 s later.
