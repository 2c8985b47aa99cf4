# A put during one long write kept a torn copy, and the source was then deleted

**Found by** an independent tester (a model).

**Symptom.** `put` overtook a slow `write(2)`. A later `put --remove-source` skipped the file and deleted it, so only a mix of two versions was left.

**Cause.** Linux sets the times at the start of a write call, so the torn copy had the final fingerprint. The removal trusted that fingerprint too.

**Fix.** The first read tests for a writer with a lease, also on a file older than 10 minutes. If there may be one, the file is read again before its commit, and its fingerprint gets a ctime of zero, which no status matches. Every source is hashed before its removal, and saved again if it differs.

**Test.** `TestFingerprintOfAFileReadBesideAWriterMatchesNoStatus`, `TestRemovalRestsOnSavedContent`.

**Cost.** One more read of every removed source, and of a file that is open for writing. Not measured.
