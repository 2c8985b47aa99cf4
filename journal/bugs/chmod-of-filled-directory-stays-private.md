# A directory that was filled and then opened stayed private

- **Found by:** an independent tester (a model).
- **Symptom:** A job filled a directory of mode 700, changed it to 755 and renamed it under a watch. Colleagues could not read it.
- **Cause:** The catalog adds mode bits to a directory only under an unchanged modification time, and new files change that.
- **Fix:** If the watch has created the remote directory from the same inode and birth time, it sends a changed mode by itself, under the saved time.
- **Test:** `TestWatch/chmod_of_filled_directory_is_repeated`; `recreated_private_output_stays_private` still passes.
- **Cost:** One `statx` and one map entry for each new directory; not measured. A directory that an earlier job or another host has created still needs `depotfs chmod`.
