# A manager exited if its whole disk failed for a few seconds

- **Found by:** an independent tester (a model).
- **Symptom:** After 6 s of `EIO` below its node directory, a manager had exited. With the other managers down, the leases then lapsed.
- **Cause:** It restarts itself after a storage fault, and the new program reads its configuration and keys from the disk that has just failed.
- **Fix:** Such a program repeats its start every second while that fails with a disk error.
- **Test:** `TestManagerWaitsForItsNodeDirectoryAfterAStorageFault`.
- **Cost:** One error line each second until the disk works. The manager renews nothing meanwhile.
- **Second fix:** A tester (a model) found that such a manager holds no lock on its directory, so `cluster down` left it running. `process.json` now records its ID and start time. That file must be readable.
