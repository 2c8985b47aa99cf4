# The taker of a private path listed the names that were saved there

- **Found by:** an independent tester (a model).
- **Symptom:** What was saved at a former directory of mode 711 stayed public. At any former private path, an implicit parent got mode 1777.
- **Cause:** Only a taker who could not search the former directory counted as excluded, and only the saved entry itself was restricted.
- **Fix:** A taker who could not list it counts too, and the first missing parent is closed.
- **Test:** `TestUserWhoTakesAPrivatePathListsNoSubdirectory`.
- **Cost:** None known.
- **Limit:** the taker sees the names that are saved directly in their own directory. No mode hides those from its owner, and refusing the save would let any user fail a running job. `TestTakerOfAPrivatePathSeesNoSavedName` is expected to fail.
- **Failed attempt:** refusing a new name directly in the taker's directory hid the names. It also failed an upload that was running while its directory moved (`TestFileStaysPrivateWhenItsDirectoryLeavesDuringItsUpload`), so any user could fail a job by creating one directory. It was not kept.
- **Follow-up:** a tester (a model) found that the first version also closed the parents of moves and restores, and treated every former directory as an admin's. Now only saves close a parent, and an admin counts as an ordinary user there (`TestOnlySavesOfAFormerUserCloseTheParentsBelowATakenPath`).
- **Closed in format 5:** see [reserved paths](../reserved-paths.md).
