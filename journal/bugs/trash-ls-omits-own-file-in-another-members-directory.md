# `trash ls` omitted a user's file in another member's removed directory

- **Found by:** an independent tester (a model).
- **Symptom:** The file could be restored only by its exact path, and the other's `trash empty` purged it.
- **Cause:** Items were selected and purged by the owner of their root.
- **Fix:** `trash ls` lists the caller's outermost entries in such an item, and `trash empty` keeps a tree with other users' entries.
- **Test:** `TestOwnPartOfAnotherUsersTrashItemIsListedAndKept`.
- **Cost:** The listing walks the directories that hold the caller's entries, and shows at most one page of them for each item.
