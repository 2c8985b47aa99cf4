# `status` said that nobody renewed a depot that only lacked heartbeats

- **Found by:** a model, on real processes.
- **Symptom:** After a restore with `--address`, an older depot sent its heartbeats to the former address. `status` warned that no manager renewed its leases, although they were renewed.
- **Cause:** Every offline depot counted as not renewed.
- **Fix:** One counts as renewed if it has granted a lease since it went offline, and the last sweep has not failed. It is still shown as offline.
- **Test:** `TestDepotWithoutHeartbeatsCountsAsRenewedWhileItsSweepsSucceed` and `TestDepotThatHasGoneOfflineSinceItsLastSweepIsNotRenewed`.
- **Cost:** If such a depot then stops, the warning about its leases waits for its next sweep.
