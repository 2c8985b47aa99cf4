# An output that fitted was never resumed

- **Found by:** an independent tester (a model).
- **Symptom:** After a full disk, an output that needed 4 MiB waited for 44 MiB.
- **Cause:** Its size counts excluded files, holes and unchanged files.
- **Fix:** An output that exceeds the free space is tried anyway: once, then whenever the free space has grown by an eighth, and hourly. Counting only selected bytes was rejected, because the catalog does not know the holes.
- **Test:** `TestOutputThatNeedsLessThanItsSizeArrivesAfterAFullDisk`.
- **Cost:** A failed trial fills the disk for a moment and delays other outputs. Nine times its duration passes before the next. Not measured.
