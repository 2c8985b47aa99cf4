# Python's `put` and `copy` left some directories with mode 1777

- **Found by:** a developer (a model), who compared the trees of two runs.
- **Symptom:** A recursive `put` or `copy` gave random directories of the tree mode 1777, so that anyone could save there.
- **Cause:** fsspec creates all directories concurrently. One whose child arrived first was created as an implicit parent.
- **Fix:** Directories that contain a destination are created first, by depth.
- **Test:** `test_no_directory_of_a_tree_is_created_implicitly`.
- **Cost:** One sequential step for each level of the tree; not measured.
- **Still open:** `fsspec.generic.rsync` creates its directories concurrently too. With `maxdepth`, fsspec copies only files, so each directory is implicit.
