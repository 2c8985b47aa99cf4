# Another member's watch blocked a follower

- **Found by:** an independent tester (a model).
- **Symptom:** `get --follow /runs/42` of a finished tree did not end while a member who may not write that tree watched into `/runs/`.
- **Cause:** The manager asked whether the watch's owner may write the watch's root, not the followed tree.
- **Fix:** It asks for the deeper of the two. A watch of someone who may write the tree still counts, because the catalog does not know its sources.
- **Test:** `TestUploadAboveATreeCountsOnlyIfItsOwnerMayWriteThatTree`.
- **Cost:** None.
