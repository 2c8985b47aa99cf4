# A reservation's extra bytes purged the trash

- **Found by:** an independent tester (a model).
- **Symptom:** A watch or a stream of 50 MiB purged trash beside which it fitted.
- **Cause:** A growing reservation asks for half as much again, and the purge made room for all of it.
- **Fix:** The client reports the part that it has no data for (`unclaimed_bytes`), and the purge leaves that out.
- **Test:** `TestUnclaimedBytesOfAReservationPurgeNothing`, `TestExtraBytesAreReportedAndGivenBack`.
- **Cost:** A purge for newly claimed bytes can start one heartbeat later. Older clients purge as before.
