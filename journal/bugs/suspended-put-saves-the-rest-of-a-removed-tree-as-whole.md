# A suspended put saved the rest of a removed tree as the whole

**Found by:** an independent tester (a model).

**Symptom:** `put --remove-source` was suspended for 65 s, and its directory was removed. It then exited 0 with 25 of 30 files saved and no source left.

**Cause:** After one minute of silence the client took any end of its upload for an expiry, although a resumable one lasts six repair windows. Its new session did not look for the files whose sources were gone.

**Fix:** Expiry needs a silence of five repair windows. A new session, also of a watch after an outage, exits 6 if sources were removed and the root is gone; without a watch, also if one of those files is.

**Test:** `TestResumableUploadExpiresOnlyAfterSeveralRepairWindows`, `TestNewSessionDoesNotRecreateTheRootOfRemovedSources`.

**Cost:** None in ordinary use.
