# A symlink that appeared at REMOTE was not followed

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with a dangling symlink and no data.
- **Cause:** The root was resolved once, before it existed.
- **Fix:** It is resolved after each poll until something has been seen there.
- **Test:** `TestSymlinkThatAppearsAtTheRootIsFollowed`.
- **Cost:** One more request per poll while REMOTE is absent. The optional field `awaits_root` in `position.json`.
