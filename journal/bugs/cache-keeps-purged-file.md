# A site cache kept a purged file whose origins had stopped

- **Found by:** an independent tester (a model).
- **Symptom:** The file was still cached 100 s after its purge.
- **Cause:** Each round asked one original replica, and evicted only on an answer.
- **Fix:** A round asks the next replica if a depot is silent, and evicts an extent that none confirms.
- **Test:** `TestExtentIsDeletedOnceNoSourceAnswers`. It replaces the part of `TestExtentIsDeletedOnceItsSourceHasFreedIt` that required a purged extent to be served while its source was unreachable.
- **Cost:** A site that is cut off from all replicas of an extent loses its cached copy in the next round.
