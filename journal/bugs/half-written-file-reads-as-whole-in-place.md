# The mount, S3, Python and Go read a half-written file as whole

- **Found by:** an independent tester (a model).
- **Symptom:** The last checkpoint of a failed job read with no error, although `get` exited 6.
- **Cause:** Only `get` and `cat` looked at a file's own marks.
- **Fix:** `client.CheckFinished` has the rule of `cat`, and every open and copy applies it unless the reader asked for `partial`. A cached listing has no file marks, so an open asks a manager in a directory that a stopped upload has left unfinished. Whether its uploads still run is asked once a second; a tester found that asking at each open made 1,000 of them take 2.7 s instead of 0.2 s.
- **Regression:** A tester found that a whole file which Python or S3 had saved over a marked one stayed unreadable. Such a replacement now drops the mark, and an append is refused.
- **Test:** `TestHalfWrittenFileIsNotServedAsWhole`, `TestMountRefusesAHalfWrittenFile`, `test_half_written_files.py`.
- **Cost:** One round trip for each open of a file directly in such a directory, in the mount and in Python. Not measured. The mark is a guess, so a complete last checkpoint of a failed job also needs `partial`, or `uploads abort`.
