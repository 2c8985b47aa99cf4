# A staged output stayed readable after `chmod`

- **Found by:** an independent tester (a model).
- **Symptom:** After `chmod -R go= /run/plt1`, other members still read its staged successor with `get --partial` and `get --follow`, and later as `.plt1.~incomplete~`.
- **Cause:** Only a publication applied later modes to staged entries.
- **Fix:** That of [the publication](publication-undoes-chmod.md).
- **Test:** `TestChmodReachesAStagedDirectory` and `TestChmodOpensOnlyTheStagedEntriesThatAChmodHasClosed`.
- **Cost:** No more.
