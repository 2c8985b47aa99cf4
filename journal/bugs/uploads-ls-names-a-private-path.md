# `uploads ls` named a private path

- **Found by:** an independent tester (a model).
- **Symptom:** It showed where another user had moved the caller's unfinished run.
- **Cause:** An upload's owner always got the current path of its marks.
- **Fix:** `uploads ls` and `uploads abort` shorten it to the part that the caller may see.
- **Test:** `TestUploadHasNoRightsBelowAPrivateDirectory`.
- **Cost:** None.
