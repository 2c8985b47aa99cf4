# An upload without permission kept a follower running

- **Found by:** an independent tester (a model).
- **Symptom:** A member opened an upload below another's private run, whose follower then never ended.
- **Cause:** Every active upload below the root counted.
- **Fix:** One without a mark counts only if its owner may write there.
- **Test:** `TestUploadHasNoRightsBelowAPrivateDirectory`.
- **Cost:** One lookup for each such upload in a poll. Not measured.
