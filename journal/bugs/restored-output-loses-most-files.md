# An output that was restored during its expiry lost most files later

- **Found by:** an independent tester (a model).
- **Symptom:** About 29,000 of 30,000 files kept their expiry, and went to the trash once the output became an ordinary directory.
- **Cause:** The output moved with its first content, and later batches cleared the others' expiries only if they were still in the trash.
- **Fix:** That of [restored-file-expires](restored-file-expires.md).
- **Test:** `TestOutputThatIsRestoredDuringItsExpiryStaysWhole`.
- **Cost:** None.
