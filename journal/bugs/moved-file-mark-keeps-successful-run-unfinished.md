# A moved half-written file kept a successful run unfinished

- **Found by:** an independent tester (a model).
- **Symptom:** After `mv` of a failed job's marked file to the run's parent, or to a name without a number, the next job succeeded, but its watch and `get` exited 6.
- **Cause:** The moved mark made the failed upload look like one whose root is above the run, so nothing superseded it. Uploads confirmed only the open names of numbered files.
- **Fix:** A mark that a move creates has `is_from_move`, and does not count as a root above while it is closed. Uploads confirm the open name of every file in a marked directory.
- **Test:** `TestMarksOfUnsavedParts/run_finishes_after_move_of_mark`.
- **Cost:** One more field in catalog format 4, and one more confirmed name for each file in a marked directory; not measured.
