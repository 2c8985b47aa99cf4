# A put of a download unprotected only copies

**Found by** an independent tester (a model).

**Symptom.** After `put --remove-source`, `get`, and a `put` of the downloaded directory, the next job's file of the same name replaced the only copy.

**Cause.** The commit of new attributes overwrote the fingerprint, which carries the removal flag.

**Fix.** The catalog keeps the flag while the bytes stay the same. Only a receipt clears it, and a removal that keeps its source withdraws only a flag that it has set itself.

**Test.** `TestOnlyCopyStaysProtectedInItsSuccessor`. `testPlainPutKeepsOnlyCopy` had demanded the loss, and now expects the two further versions.

**Cost.** An edit of a downloaded only copy leaves one `NAME.~VERSION~`.
