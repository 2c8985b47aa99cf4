# An S3 metadata update counted as new content

**Found by** an independent tester (a model).

**Symptom.** After CopyObject onto the same key, an only copy lost its protection, subscribers got the file again, and an open file of a mount failed.

**Cause.** The gateway concatenates the file onto itself, which allocated a new content ID.

**Fix.** From format 4 on, the catalog updates such a file's attributes and retention in place.

**Test.** `TestConcatenationOntoItselfChangesOnlyAttributesAndRetention`, `TestOnlyCopyStaysProtectedInItsSuccessor`.

**Cost.** None beyond the format.
