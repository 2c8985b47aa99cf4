# A watch exited 0 and left its run unfinished

**Found by:** an independent tester (a model).

**Symptom:** A job rewrote a killed job's output with fewer files. Its watch succeeded, and nobody could download the run.

**Cause:** Remaining marks caused only a notice.

**Fix:** The watch exits 6 with the names and the command that resolves them, unless another upload is running.

**Test:** Every caller of `endUnfinishedWatch` in `TestWatch`; eight of them expected exit 0 before.

**Cost:** One more lookup at the end of a watch.
