# A drain purged a removed tree for one failed read

- **Found by:** an independent tester (a model).
- **Symptom:** `depot retire` purged a whole tree whose last replica of one extent gave EIO for 15 s.
- **Cause:** The drain called an extent lost if no replica was verified, while repair still read from such a replica.
- **Fix:** `Extent.IsLost` is true only if every replica is corrupt or absent. An unreadable extent blocks a drain for W/8 before its item is purged.
- **Test:** `TestReadErrorMakesTheTrashLostToADrainOnlyOnceItHasLasted`.
- **Cost:** That wait.
