# Downloads reported missing extents while an urgent copy ran

- **Found by:** an independent tester (a model). It was never released.
- **Symptom:** While a last replica was copied at 2 MB/s from an idle, fast depot, 45 of 60 downloads exited 5. With a slow source and fast targets, none of 60 uploads ended within 130 s.
- **Cause:** To [speed up late repair](repair-yields-to-users-past-its-deadline.md), depots limited users to a fraction of the rate that they had measured. That rate was one light user's demand, not the link's capacity. A paced load sent nothing while it waited, so readers took the depot for dead.
- **Fix:** The limit is removed, which reopens part of the older bug.
- **Test:** None in the suite, since the code is gone.
- **Failed attempts** to keep the limit, each measured on shaped links beside six uploads, and with the 60 users above:

| Change | Repair within 1.2 W | The 60 users |
|---|---|---|
| End the limit after 16 s without a gain for the copy, and guarantee each stream 64 KiB/s | 2 of 6 runs. The guarantees alone took over half of the link | Downloads succeeded. 31 uploads were unfinished after 130 s |
| The same with 8 KiB/s | 3 of 3 | Uploads took up to 39 s in one run. A load could be silent for 32 s |
| 8 KiB/s for uploads only, and a limit only if half of the users' bytes meet `--bwlimit` or 50 ms of queueing delay by `TCP_INFO` | 0 of 5. The delay showed for only 2% to 54% of the bytes at the target | All succeeded within 8 s |
| The same with 1/32 of the bytes | 4 of 6. In the failure that was traced, the copy needed over 16 s to gain | All succeeded, but the limit started on idle links, and uploads took up to 106 s |
