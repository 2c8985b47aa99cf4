# A manager outage dropped a rename

**Found by:** an independent tester (a model).

**Symptom:** A job renamed `chk5.temp` during an outage of between one and two timeouts. `chk5` then had the files of two jobs, and read as whole.

**Cause:** The watch took an unavailable catalog for a rejection, and dropped the rename from its queue.

**Fix:** The error ends the session, and the next one repeats the rename.

**Test:** `TestOutageIsNoRejectionOfARename`.

**Cost:** None.
