# Python's `put` saved an unreadable directory as empty

- **Found by:** a developer (a model), who read fsspec's `walk`.
- **Symptom:** A recursive `put` succeeded without the files of a local directory that the user may not list.
- **Cause:** fsspec's `find` ignores each error of a listing.
- **Fix:** `put` opens each directory after it has saved the files, and raises the first error.
- **Test:** `test_put_reports_an_unreadable_directory_after_the_other_files`, which simulates the refusal.
- **Cost:** One system call for each directory; not measured.
- **Still open:** `rsync`, and a `put` with `maxdepth`, are not checked.
