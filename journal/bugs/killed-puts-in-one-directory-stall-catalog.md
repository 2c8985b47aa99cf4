# Killed puts into one directory stalled the catalog

- **Found by:** an independent tester (a model).
- **Symptom:** After 300 killed `put`s into one directory, a `put` of 20,000 files there made another user's `ls` take 20 s.
- **Cause:** `confirmName` looked up each saved name in each mark of the directory, so a command took files × marks lookups.
- **Fix:** `catalog/markindex.go` joins each mark once with the command's sorted names, by seeks that skip the names in between. A second table, keyed by name, would have needed a migration and doubled the writes of every declaration.
- **Test:** `TestWorkOfSavingBesideManyMarksIsNotTheirProduct`.
- **Cost:** No change of format or effect. A command still reads and rewrites each mark of the directory once.
