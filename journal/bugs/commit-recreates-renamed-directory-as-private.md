# A commit recreated a renamed directory as private

**Found by:** `TestWatch/model`.

**Symptom:** A colleague's `export` of a run of two hosts exited 1 for a directory of mode 700, in 54 of 250 shortened runs of the model's seed 2 on a loaded machine.

**Cause:** One host renamed `plt1.temp` between another's declaration and its commit, which then created its parents implicitly: private, and without a mark.

**Fix:** The commit of a running watch requires its directory. If that is gone, the file is declared and sent again.

**Test:** `TestWatch/commit_recreates_no_renamed_directory`.

**Cost:** A file that is in flight during that rename is sent twice.
