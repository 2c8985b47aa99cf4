# `get` of a dangling symlink replaced the local file

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0, and the only copy had become a dangling symlink.
- **Cause:** Downloads shared the rule of `ls`, which lists a dangling last component itself.
- **Fix:** `listing.Options.RequiresTarget`: `get` and `export` exit 3.
- **Test:** `TestDanglingSymlinkAsRootIsNotFound`. `TestSymlinksInArgumentsAreResolved` demanded the old behaviour; it now requires exit 3, and gets the symlink through its directory.
- **Cost:** A dangling symlink is downloaded only as an entry of its directory.
