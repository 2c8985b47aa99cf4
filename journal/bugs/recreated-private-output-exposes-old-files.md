# A recreated private output exposed its old files

**Found by:** an independent tester (a model).

**Symptom:** A job deleted a saved output of mode 700, and created it again with mode 755. Colleagues could read the old files.

**Cause:** Any new mode within one upload counted as a `chmod` of the source.

**Fix:** From command format 4 on, a directory gains bits only if its modification time is unchanged.

**Test:** `TestWatch/recreated_private_output_stays_private`.

**Cost:** Opening a source directory whose entries have changed too needs `depotfs chmod`.
