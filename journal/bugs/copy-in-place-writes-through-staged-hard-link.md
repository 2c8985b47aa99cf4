# A copy in place could change a published output

- **Found by:** an independent tester (a model).
- **Symptom:** One fault-injected subscription lost a file of the user while renames were refused. That run was not repeated; the test shows this cause.
- **Cause:** A staging directory has hard links to the published files, and a refused rename falls back to overwriting.
- **Fix:** In a staging directory, the link is removed first.
- **Test:** `TestCopyInPlaceInAStagingDirectoryLeavesThePublishedFile`.
- **Cost:** None.
