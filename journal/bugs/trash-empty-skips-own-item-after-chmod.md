# `trash empty` silently kept the caller's item

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0, and the file could still be restored.
- **Cause:** [Applying later modes to the trash](trash-ignores-a-later-chmod.md) also hid the item from this command.
- **Fix:** It counts the item as kept, and so exits 1.
- **Test:** `TestEmptyingTheTrashReportsAnItemBehindALaterChmod`.
- **Cost:** None.
