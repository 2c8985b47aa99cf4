# A restored manager called an older catalog more recent

- **Found by:** an independent tester (a model). It was a regression of the check for a longer log at the first start.
- **Symptom:** A restored manager exited if one with an older catalog had started first. Its advice, to recover there, discarded the backup's files.
- **Cause:** A restore stored position 0, so every catalog counted as more recent.
- **Fix:** It stores the index in the backup's header, and the refusal prints both indexes.
- **Test:** `TestRestoreReplacesACatalogThatIsOlderThanTheBackup`.
- **Cost:** None. A backup before version 4 has no index in its header, so any reachable catalog refuses its first start, as it refuses `catalog restore`. The message says that the catalog may be older or newer.
