# The dashboard misstated the progress of uploads

- **Found by:** an independent tester (a model).
- **Symptom:** 20 GiB at 1 MB/s was "waiting, 0 B/s", a stream of 40 MiB had a total of 46 MiB, and a resumed upload began at zero.
- **Cause:** The page compared registered extents with the reservation.
- **Fix:** Heartbeats carry the client's own count, which the catalog keeps across a resumption. All three cases were repeated on a local cluster.
- **Test:** `TestListedProgressOfARepeatedPutIncludesSavedFiles`, `TestReservationOfAStreamIsNotShownAsItsTotal`.
- **Cost:** New: `UploadProgress` in the request and the record. Managers of earlier releases refuse such a heartbeat. Uploads of older clients, and shared sessions, show no total.
