# A disk that failed every read and write counted as good for up to 5W/8

- **Found by:** an independent tester (a model).
- **Symptom:** With W = 120 s, the first copy was listed after 89 s, against 29 s for a killed depot.
- **Cause:** After a failed sweep, a manager waited a second period for the others' turns.
- **Fix:** It does not wait if the depot's heartbeat says that it can store nothing. In one run the first copy was then listed after 65 s.
- **Test:** `TestDepotThatReportsAFailedDiskIsOfflineAfterOneFailedSweep`.
- **Cost:** None. The first sweep may still be W/4 away.
