# A published part was mixed with a rewritten one

- **Found by:** an independent tester (a model) of a fix, before any release.
- **Symptom:** A job succeeded when one host had renamed its new part, and the other still had `plt7.temp`. `plt7` then had the ranks of two jobs.
- **Cause:** An inherited part that equals the published one may join a new version, even if its host was writing it again.
- **Fix:** It is not staged again while its host has a temporary name of that output. To stage it as a leftover instead made the watch exit 6 in some runs.
- **Test:** `TestPublicationCheck`, "part that is being written again".
- **Cost:** None. A host that has not begun its new part at a success still looks like one whose part is unchanged.
