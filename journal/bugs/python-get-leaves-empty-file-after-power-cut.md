# Python's get left an empty file after a power cut

- **Found by:** an independent tester (a model).
- **Symptom:** The file had its name and no bytes.
- **Cause:** `open_destination` renamed without a sync.
- **Fix:** It syncs the file first, and then each changed directory.
- **Test:** `test_downloaded_file_is_synced_before_it_gets_its_name`.
- **Cost:** Two syncs for each single file.
