# The dashboard gave wrong notices

- **Found by:** an independent tester (a model).
- **Symptom:** It advised bringing back depots that were online, said that an arriving file does not exist, and opened `/FILE` for `/FILE/x`.
- **Cause:** One text served every extent with no source, and the file page ignored uploads and the searched name.
- **Fix:** The advice covers both cases. The page names the upload, or says that the path is not a directory.
- **Test:** `TestLinkOfAnArrivingFileNamesItsUpload`, `TestFindBelowAFileFails`. The advice is a constant, and has no test.
- **Cost:** One listing of uploads for an absent path.
