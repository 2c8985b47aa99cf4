# `get --exnode FILE DIR/` mixed two runs

- **Found by:** an independent tester (a model).
- **Symptom:** Two exports both went into `data/` itself, and the second overwrote files of the first.
- **Cause:** `GetPortable` appended a dot to LOCAL on purpose, against the help of `get`.
- **Fix:** An exported directory goes into such a LOCAL under its own name, like any other.
- **Test:** `TestExportGoesIntoADirectoryUnderItsOwnName`.
- **Cost:** A script that relied on it must drop the slash.
