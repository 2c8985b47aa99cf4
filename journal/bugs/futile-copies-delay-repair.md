# Copies from a hung depot delayed the repair of other files

- **Found by:** an independent tester (a model).
- **Symptom:** With a file of k = 1 on a depot whose reads hung, another file's repair took 197 s instead of 62 s.
- **Cause:** The copies of its last replicas had the highest priority, and filled every site's window without receiving anything.
- **Fix:** A source of last resort that has not answered gets one copy at a time, outside the window, and of each extent in turn. A delivered copy ends that.
- **Test:** `TestSilentSourceOfLastResortGetsOneCopyAtATimeOutsideTheWindow`.
- **Cost:** If only some of its reads hang, its other replicas are rescued more slowly.
