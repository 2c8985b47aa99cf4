# A plain `put` skipped a file of another disk

- **Found by:** a model, by reading the code.
- **Symptom:** A file with the inode number, size and times of the saved one was not read.
- **Cause:** The comparison ignored the device, whose number differs between the hosts of a shared file system.
- **Fix:** On a local file system, a file with another device number is hashed, and its fingerprint is updated.
- **Test:** `TestRemovalRestsOnSavedContent/plain_put_of_a_file_on_another_device`.
- **Cost:** If a reboot changes the number, the next `put` reads each file once. Not measured.
