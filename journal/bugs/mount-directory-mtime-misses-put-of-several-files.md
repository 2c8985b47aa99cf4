# A put of several files did not change their directory's mtime

- **Found by:** an independent tester (a model).
- **Symptom:** A running Python could not import modules that `put a.py b.py DIRECTORY/` had added.
- **Cause:** Every tree upload cleared the directory's time of change, although this one saves no mtime for its root.
- **Fix:** An upload with a selection sets that time for its root.
- **Test:** `TestMountDistinguishesReplacements/directory_mtime`.
- **Cost:** After a `put` with patterns, a mount shows the time of the upload as the mtime of its root.
