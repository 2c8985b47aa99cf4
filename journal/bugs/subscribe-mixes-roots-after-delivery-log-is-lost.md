# A subscription mixed two roots after its log lost records

- **Found by:** a model.
- **Symptom:** After REMOTE was replaced, old entries stayed in LOCAL among the new ones.
- **Cause:** Only recorded names move aside. Their records were in the log of files, which wraps at 64 MiB and is never synced.
- **Fix:** They have a file of their own, `delivered-names`, which never wraps and is synced before an entry gets the name. The first start copies the old records.
- **Test:** `TestReplacedRootIsRetiredAfterTheDeliveryLogIsLost`, `TestRootNameIsSyncedBeforeItsEntryExists`, `TestRootNamesOfAnEarlierReleaseSurviveTheDeliveryLog`.
- **Cost:** One sync, shared by concurrent files, and 8 bytes on disk and one key in memory, for each name directly in LOCAL. Not measured.
