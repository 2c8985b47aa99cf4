# An output expired although it was given `never` while a version was staged

- **Found by:** an independent tester (a model).
- **Symptom:** `policy set --retention never` exited 0 during `put --atomic --retention`, and the output expired.
- **Cause:** The publication passed on later replica counts and sites, but no later expiry.
- **Fix:** A staged file takes the longer life that its predecessor was given after it had been staged.
- **Test:** `TestStagedVersionInheritsALongerLife`.
- **Cost:** That also holds for a file with new bytes.
