# A later subdirectory of a moved tree counted as a former one

- **Found by:** the tree model, at seed 45.
- **Symptom:** After `mv /run /old`, a new private `/old/x` made files saved at `/run/x` private. A new public `/old/x` hid that the former `/run/x` was private, so files saved there were public.
- **Cause:** The former subdirectories of a moved tree were read from its present children.
- **Fix:** A child that arrived after the move does not count, so the tombstone of its predecessor does.
- **Test:** `TestLaterSubdirectoryOfAMovedTreeIsNoFormerDirectory`.
- **Cost:** None.
