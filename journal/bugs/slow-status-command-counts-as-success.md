# `sacct > FILE` counted as a success if the command took a second

- **Found by:** an independent tester (a model).
- **Symptom:** After `(sleep 3; echo "42 sim FAILED 1:0") > done`, the watch exited 0 and deleted the sources, and the run read as whole.
- **Cause:** The shell creates the until-file before the command writes, and an empty file is a success.
- **Fix:** An empty until-file counts as absent while a process of this host has it open for writing, for up to 30 s. The limit ends the watch of a script that holds the file as a lock until after `wait`.
- **Test:** `TestEmptyUntilFileWithWriterIsAwaited`.
- **Cost:** Such a script ends 30 s later.
- **Still open:** A slower command, or a writer on another host. Neither can be told from an empty file that means success. A file that is renamed into place is safe.
