# Streams, imports, moves and S3 writes replaced only copies

**Found by** an independent tester (a model).

**Symptom.** A file whose source was removed lasted only as long as the trash after `put -`, `import`, `mv` or an S3 write to its path.

**Cause.** The client had to ask for the protection, and only `put` of files did.

**Fix.** From format 4 on, the catalog applies it to every commit, concatenation and move that has no version condition. A concatenation or a conditional append passes it on to its result.

**Test.** `TestEveryOverwritePreservesAnOnlyCopy`, `TestOnlyCopyStaysProtectedInItsSuccessor`.

**Cost.** Such an overwrite leaves a `NAME.~VERSION~`, and needs the right to rename in that directory.
