# A mapping of another user or container was missed on overlayfs

- **Found by:** a model, while it fixed [a related bug](overlayfs-mapping-under-another-path-is-missed.md).
- **Symptom:** `--remove-source` deleted a file that another user's process had mapped for writing and closed.
- **Cause:** overlayfs grants a lease on such a file, and `/proc` shows no mapping of another user or PID namespace.
- **Fix:** overlayfs counts as a file system whose writers cannot be detected. A source there goes only with a finished output or a successful `--until-file`. Trusting `/proc` if every listed process is readable was rejected: a container lists only its own.
- **Test:** `TestWritersAreDetectableOnlyOnKnownLocalFilesystems`, and `TestSources/mapping_of_another_user` on a real mount.
- **Cost:** A plain `put --remove-source` keeps the files of a container's own file system, and names the command that removes them. Volumes are not affected.
