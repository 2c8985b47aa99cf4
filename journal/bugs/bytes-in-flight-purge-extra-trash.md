# Bytes in flight purged extra trash

- **Found by:** a model, from the journal's open items.
- **Symptom:** A slow upload of 70 MiB purged four items of 20 MiB where three sufficed, in 4 of 6 runs. After the fix, in 0 of 3.
- **Cause:** Once its open stores had filled the depots, the upload counted as blocked, and its unlisted bytes as possible orphans on top of its reservation.
- **Fix:** They count as orphans only if the upload is blocked within 20 s of a purge whose space has all been reported.
- **Test:** `TestBytesInFlightThatFillTheDepotsCountOnceAgainstTheTrash`.
- **Cost:** An upload that real orphans block needs a second purge; not measured. One that fills the depots within those 20 s can still purge too much, by at most its bytes in flight.
