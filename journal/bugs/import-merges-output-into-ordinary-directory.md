# `import` merged an output into an ordinary directory

**Found by:** the seeded test of run histories, with seed 212.

**Symptom:** An earlier import had left an ordinary `chk2`. The next export had a published `chk2` with fewer files, and `import` exited 0 with the two versions mixed.

**Cause:** An exported output was staged only if its path was unused or held a published output.

**Fix:** Below the destination it replaces whatever has its path. The catalog keeps a directory with other entries as `.NAME.~VERSION~`. The export of one output still merges into an ordinary destination, which the user has named.

**Test:** `TestExportsKeepOutputsWhole/ordinary_directory`.

**Cost:** Its unchanged files are copied again.
