# A directory's mtime hid a new file

- **Found by:** an independent tester (a model).
- **Symptom:** Python could not import a module that `put FILE` had added to a mounted directory, because it lists a directory again only when its mtime changes.
- **Cause:** The mount reported the saved mtime, which only an upload of the directory sets.
- **Fix:** A directory's record keeps the time at which a child last arrived or left, and the mount reports that. A tree upload clears it, so that a saved tree shows its source's times. The name cache takes a changed directory's entry from its own listing. Changing the saved mtime was rejected: each write would also recall the leases on the directory's parent.
- **Test:** `TestMountDistinguishesReplacements/directory_mtime`.
- **Cost:** 10 bytes in a directory's record. A `stat` of a changed directory loads its listing. Not measured.
- **Second fix:** A tree upload saves the source's mtime before its last files. So the mount adds a microsecond for each entry while a directory is unfinished, which a reader of whole seconds misses. The subtest is `mtime_of_an_unfinished_directory`.
