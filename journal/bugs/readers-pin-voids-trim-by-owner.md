# A reader's pin voided the owner's trim

- **Found by:** an independent tester (a model).
- **Symptom:** A file that a reader pinned during a trim kept all 6 replicas, and the trim exited 6.
- **Cause:** Any later augment overrode a trim without sites as a whole. No release had this bug.
- **Fix:** The trim applies, and keeps the counts and pins that later augments have asked for.
- **Test:** `TestTrimKeepsOnlyWhatALaterAugmentAskedFor`.
- **Cost:** None. A trim that leaves more replicas than it asked for still exits 6.
