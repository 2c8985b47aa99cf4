# A reader paid for a file that was overwritten as private

- **Found by:** an independent tester (a model).
- **Symptom:** After `put` or `mv` of a file with mode 600, a reader's added replica passed to it.
- **Cause:** Only the reader's access to the replaced entry was checked.
- **Fix:** The successor's owner, group and mode are checked too.
- **Test:** `TestPrivateSuccessorDropsAReadersAddition`.
- **Cost:** None.
