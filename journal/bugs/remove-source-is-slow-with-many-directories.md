# `--remove-source` was slow with many directories

- **Found by:** an independent tester (a model).
- **Symptom:** 8,000 files in as many directories took 34.9 s with 1,024 descriptors.
- **Cause:** A removal held its directory's descriptor during its wait of 250 ms.
- **Fix:** If descriptors are scarce, it closes the directory for the wait and finds it again by its inode. The same case takes 8.3 s, and 7.0 s in 8 directories, on a loaded machine.
- **Test:** `TestContendedRemovalHoldsNoDescriptorDuringItsWait`.
- **Cost:** If such a directory leaves the sources during that wait, its saved file keeps the hidden name, and `put` fails with that name. A `put --remove-source` of the new path restores it.
