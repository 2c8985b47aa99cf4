# The trash ignored a move into a private directory

- **Found by:** an independent tester (a model).
- **Symptom:** A user who had removed a colleague's file restored and read it, after its directory was moved into one of mode 700.
- **Cause:** Only the item's recorded ancestors counted, not the directories above them now.
- **Fix:** For an item with other users' data, the caller must also be able to reach each departed ancestor where it is, in the trash too.
- **Test:** `TestTrashHonoursAMoveIntoAPrivateDirectory`, and the tree model.
- **Cost:** Two lookups for each directory above a departed ancestor. Not measured.
- **Follow-up:** once the moved directory was purged, or if the move merged it into another, nothing recorded where it was. A directory that changes its parent now leaves a tombstone with the IDs of its new ancestors (`TestTrashHonoursAMoveIntoAPrivateDirectoryAfterAPurge`). That costs one more tombstone for each such move or restore, and none for a rename within a directory.
- **Follow-up:** a tester (a model) closed a directory above the moved one while that was in the trash, where only its recorded ancestors counted. Their present state now counts too (`TestTrashHonoursTheCurrentAncestorsOfARemovedDirectory`).
