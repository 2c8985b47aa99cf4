# One host's rename moved another host's part

**Found by:** an independent tester (a model).

**Symptom:** Two hosts gave their parts of one directory different names. One name read as whole with both parts.

**Cause:** The remote rename moves the whole directory.

**Fix:** The files that the renaming host lacks are declared first. They still move, but the result is unfinished and the last watch exits 6.

**Test:** `TestWatch/rename_of_shared_output_stays_unfinished`.

**Cost:** The parts must be separated by hand.
