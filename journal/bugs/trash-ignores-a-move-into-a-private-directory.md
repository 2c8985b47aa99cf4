# The trash ignored a move into a private directory

- **Found by:** an independent tester (a model).
- **Symptom:** A user who had removed a colleague's file restored and read it, after its directory was moved into one of mode 700.
- **Cause:** Only the item's recorded ancestors counted, not the directories above them now.
- **Fix:** For an item with other users' data, the caller must also be able to reach each departed ancestor where it is, in the trash too.
- **Test:** `TestTrashHonoursAMoveIntoAPrivateDirectory`, and the tree model.
- **Cost:** Two lookups for each directory above a departed ancestor. Not measured.
- **Still open:** if the moved directory is then purged, or the move merged it into another, nothing records where it was, and the remover can restore the item again until it expires. No fix was tried. `TestTrashHonoursAMoveIntoAPrivateDirectoryAfterAPurge` is expected to fail.
