# Python's `put` saved an unreadable directory as empty

- **Found by:** a developer (a model), who read fsspec's `walk`.
- **Symptom:** A recursive `put` succeeded without the files of a local directory that the user may not list.
- **Cause:** fsspec's `find` ignores each error of a listing.
- **Fix:** `put` opens each directory after it has saved the files, and raises the first error.
- **Test:** `test_put_reports_an_unreadable_directory_after_the_other_files`, which simulates the refusal.
- **Cost:** One system call for each directory; not measured.
- **Variants:** A tester (a model) found that `maxdepth`, and a directory that can be listed but not searched, escaped the check. It now covers both, and `maxdepth` lists the tree twice. `test_put_reports_a_directory_that_it_cannot_search` shows them.
- **Still open:** `rsync` is not checked. A local symlink to a directory is saved as an empty directory: following it could upload a cycle or a foreign tree, and an error would stop working programs. `test_put_saves_the_files_below_a_symlink_to_a_directory` is expected to fail.
