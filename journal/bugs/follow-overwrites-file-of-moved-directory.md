# A follower overwrote a file whose directory the user had moved in

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv plots LOCAL/plots`, a remote `plots/summary` replaced the file with no notice.
- **Cause:** The move of a directory leaves its files' ctime, so they counted as an earlier download's.
- **Fix:** They count as the user's if the follower has created a directory above them, or if one had changed since the start when the follower first used it. Each is checked again by inode before an old file is replaced, because another may have taken its name.
- **Test:** `TestFollowerKeepsTheFilesOfADirectoryThatIsMovedIn`, `TestFollowerKeepsTheFilesOfADirectoryThatReplacesOneInUse`.
- **Cost:** One `stat` and one key in memory for each existing directory, and one `stat` of each directory above an old file that is replaced. An earlier download's files are kept too if the user changes their directory first.
- **Left open at first:** A follower keeps a version that only another download into the same LOCAL has seen,
  because that looks like a file that the user has copied there with its time. `TestFollowerReplacesAVersionThatOnlyAnotherDownloadHasSeen` was expected to fail.
- **Later fix:** Such a file now has a [label](../delivery-records.md#files-of-other-downloads), and the test passes.
