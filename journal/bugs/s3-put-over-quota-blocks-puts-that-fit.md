# A gateway delayed writes that fit, and held their quota

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a PUT that waited for quota, PUTs of 4 bytes waited for the whole timeout. A busy gateway also reserved up to half of all that it had ever written.
- **Cause:** The waiting PUT held the lock of the shared session's reservation, whose extra bytes grew with the session's total.
- **Fix:** A stream that does not fit at once waits in a session of its own. A shared session reserves at most 16 MiB extra.
- **Test:** `TestStreamThatWaitsForSpaceDelaysNoOther` and `TestSharedSessionReservesBoundedExtraBytes`.
- **Cost:** A busy gateway updates its reservation every 16 MiB. Not measured.
