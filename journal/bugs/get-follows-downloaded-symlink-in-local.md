# `get` followed a downloaded symlink that was given as LOCAL

- **Found by:** an independent tester (a model).
- **Symptom:** `get /u U` delivered the symlink `out`. Its owner replaced it by a directory, and `get /u/out U/out` overwrote files in the target, with exit 0.
- **Cause:** Nothing told that symlink from one that the user has made, which must be followed.
- **Fix:** A download gives each symlink an access time ten years ahead, which `relatime` never updates. It refuses a LOCAL that leads through such a symlink, if that has the name of a component of REMOTE.
- **Test:** `TestGetDoesNotFollowADownloadedSymlinkThatIsGivenAsLocalPath`, and the controls `TestGetFollowsASymlinkInLocalPath` and `TestGetFollowsADownloadedSymlinkWhoseNameIsNotInRemotePath`.
- **Cost:** Two more system calls for each symlink. `get /run/latest U/latest` is refused too, if `U/latest` was downloaded.
- **Regression:** A tester (a model) found that a download also marked the user's own symlink, if that had the remote one's target, so later downloads refused it. Such a symlink now stays unmarked: `TestGetFollowsAUsersSymlinkThatADownloadHasFoundUnchanged`.
- **Variant:** `subscribe` created its state directory through the symlink, and then paused. It now exits first: `TestSubscriptionCreatesNoStateThroughADownloadedSymlink`.
- **Left open at first:** A symlink from an earlier release, a copy by `tar`, and one on a file system that does not keep the access time, as with `strictatime`, have no mark. They equal the user's own, and marking them caused that regression. `TestGetDoesNotFollowACopyOfADownloadedSymlinkThatIsGivenAsLocalPath` was expected to fail.
- **Failed attempt:** Comparing a symlink's modification time with its ctime does not work with times in whole seconds.
- **Later fix:** The marks are gone, and such a symlink is [refused by its name](../download-destinations.md#file-systems-without-locks-and-late-errors). The test passes.
