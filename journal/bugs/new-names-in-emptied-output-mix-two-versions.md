# New names in an emptied output mix two versions (open)

- **Found by:** a developer (a model).
- **Symptom:** A job writes wholly new names into a directory that the same watch has emptied with `--remove-source`. The output has both sets of files, and reads as whole.
- **Cause:** The watch sees the same events as when a job adds files to a finished output.
- **Fix:** None. Taking every such file for a conflict failed the runs that only add files.
- **Test:** `TestWatch/new_names_in_emptied_output`, expected to fail.
