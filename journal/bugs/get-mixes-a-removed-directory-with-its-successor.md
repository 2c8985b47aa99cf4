# `get` mixed a directory with its successor

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 with 1 old and 11 new files, after `rm -r --purge` and `mv`.
- **Cause:** A file whose content had been freed was looked up again by its path alone.
- **Fix:** The lookup includes the directories above the file. One that got its path after the listing began, or is unfinished, gives exit 6. A directory at the file's path counts as a removal.
- **Test:** `TestGetTakesNoFileFromTheSuccessorOfItsDirectory`.
- **Cost:** None: it is still one request.
