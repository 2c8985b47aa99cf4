# A follower wrote outside its destination

- **Found by:** an independent tester (a model).
- **Symptom:** REMOTE was a file, and then a directory. `get --follow` wrote its entries beside LOCAL, over the reader's `.bashrc`.
- **Cause:** The destination tree of a file is the parent of LOCAL, and names below REMOTE were relative to that tree.
- **Fix:** Such names get the name of LOCAL as a prefix.
- **Test:** `TestFollowerOfAFileThatBecomesADirectoryStaysInItsDestination`.
- **Cost:** None. If the old file is still at LOCAL, the follower exits 1, as for any clash of a file and a directory.
