# Dates hid a replaced file from S3 clients and from tar

- **Found by:** an independent tester (a model).
- **Symptom:** After `put` or `mv` of a file with an older mtime, `If-Modified-Since` gave 304, `If-Unmodified-Since` allowed an overwrite, and syncs kept the old content. In a mount, so did `tar --listed-incremental` (`mount-ctime-hides-replaced-file`).
- **Cause:** `Last-Modified` and `ctime` were the source's mtime, the only time that the catalog stored.
- **Fix:** An entry stores the proposer's wall time of its last save or move. A lookup takes the latest along the path, so moving a tree rewrites no descendant. An entry without it reports its mtime. A `chmod` does not change it, because that would make syncs transfer the whole tree.
- **Test:** `last-modified` of `TestAPI` in `test/s3`, and `TestMountDistinguishesReplacements/ctime`.
- **Cost:** 10 bytes in each entry's row and in each listed entry, and one more lookup for a CopyObject. Time not measured.
