# A subscription repeated a run after several changes in one poll

- **Found by:** a model.
- **Symptom:** Processed and deleted outputs came again if their run was renamed twice, or once after a removal or rename inside it.
- **Cause:** A manager takes all that a rename brings for new, so the second rename could not be told from an arrival. It also named no removal in a directory that had left its path, because it could not check the caller's right to list that.
- **Fix:** The feed combines the renames that its copy has followed. The manager follows a moved directory to its present path for that check. Still repeated: an entry that is renamed after its run has grown and been renamed, all in one poll. The second rename overwrites the revision that tells it from a new entry, and a repeat is safer than a loss. `TestRenameInARunThatGrewAndWasRenamedRepeatsNoDeletedOutput` was expected to fail.
- **Test:** `TestRenameAfterOtherChangesRepeatsNoDeletedOutput`, `TestRemovalInAMovedDirectoryIsNamedOnlyIfItWasListable`.
- **Cost:** The optional field `inner_revision` in `position.json`. Time not measured.
- **Later fix:** [Records of deliveries](../delivery-records.md) replaced the tracing of renames, which also fixed that case.
