# A paused `put` was refused for the bytes that it had stored

- **Found by:** an independent tester (a model).
- **Symptom:** A `put` near the pool's limit was paused for over 10 s, and then exited 4.
- **Cause:** It had lost its reservation. Its stored but unregistered bytes lowered the capacity, and were also admitted again as new demand.
- **Fix:** The estimate has each site's unlisted bytes, and they count as free up to what the upload has stored.
- **Test:** `TestStoredBytesOfAnUploadWithoutAReservationCountOnce`.
- **Cost:** One field for each site in a command's estimate.
