# pyarrow could not open an object without an MD5

- **Found by:** an independent tester (a model).
- **Symptom:** Its HEAD timed out after 3 s.
- **Cause:** The gateway first read the whole object, and curl ignores interim responses.
- **Fix:** A HEAD from the AWS SDK for C++ waits for no MD5.
- **Test:** `TestAPI/md5`.
- **Cost:** Other programs with that SDK get no computed MD5.
