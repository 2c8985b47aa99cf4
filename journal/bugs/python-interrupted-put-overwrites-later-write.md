# An interrupted Python put replaced a later write

- **Found by:** an independent tester (a model).
- **Symptom:** After Ctrl-C, a timeout or an error of another file, the put still committed.
- **Cause:** Nothing stopped its thread, and after Ctrl-C fsspec leaves the coroutine running too.
- **Fix:** Each irreversible step runs in a `CancelScope`. A call that raises refuses new steps and waits for running ones. This covers get, copy, mv, rm and mkdir too. A second Ctrl-C ends the wait.
- **Test:** `test_cancelled_transfer_keeps_its_destination`.
- **Cost:** In an outage, an interrupt or timeout waits until the pending change fails. Speed was not measured.
