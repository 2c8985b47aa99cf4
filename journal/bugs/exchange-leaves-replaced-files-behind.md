# An exchange of directories left replaced files behind, or failed the watch

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model), and random exchanges by a developer (a model).
- **Symptom:** A job exchanged `a` and `b`, and within the same scan replaced a file by a rename, or changed every file. The old version stayed in the other remote directory, and `get` exited 0. If one name was a file in `a` and a directory in `b`, the watch exited 1.
- **Cause:** Only a file that kept its inode was moved, and only an unchanged file showed that a directory had moved. The entries of a directory could not move below a file.
- **Fix:** A replaced file, or one that exchanges its name with a directory, goes to the trash and is saved anew. Two sibling directories that have each other's inode, and an earlier creation time, count as exchanged. So do the subdirectories that both have.
- **Test:** `TestUploadsBesideOtherUsersAndJobs/exchange_*`, `TestExchangeOfRewrittenDirectoriesNeedsTheirCreationTime`. Of 48 random runs, 21 ended with a wrong tree before. Of 96, one did afterwards: it had two hosts, and exited 6.
- **Cost:** One map entry for each new file of a scan in which a directory is gone.

Open (`TestKnownUploadBugs`, expected to fail): a cycle in which every file changes within the scan, if it has three directories or a file, or if the file system has no creation times. Without those times, it looks like directories that were removed and created again with reused inode numbers, and a watch deletes no remote file for that. Longer cycles were not attempted.
A file that the job deletes stays remote, as always, but under the directory's former name.
