# An empty depot with a hung disk stopped repair to its site

- **Found by:** an independent tester (a model).
- **Symptom:** Extents stayed below k for over 1.5 W beside two healthy depots of that site.
- **Cause:** Nothing detected a blocked write. The depot was the emptiest, so it kept being chosen, and its batches filled the site's window.
- **Fix:** A depot reports no free space while an open, write or sync has been blocked for 30 s.
- **Test:** `TestStoreHasNoFreeBytesWhileAWriteIsBlocked`.
- **Cost:** One timer for each write (not measured). A disk whose syncs take over 30 s gets no new replicas meanwhile.
