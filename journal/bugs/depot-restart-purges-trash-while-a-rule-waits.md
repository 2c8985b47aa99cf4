# A depot's restart purged trash while a rule waited for space

- **Found by:** an independent tester (a model).
- **Symptom:** A restart of 2 s purged as much trash as a rule was waiting for.
- **Cause:** An outage is not awaited if the extent needs a copy anyway, so the waiting copy became a repair.
- **Fix:** The purge counts an awaited depot with its replicas and its space; see [the purge](../purge-decision.md).
- **Test:** `TestRestartOfAHolderPurgesNothingForAPinThatWaits`, `TestTrashOutlastsTheRestartOfADepotWithFreeSpace`.
- **Cost:** A repair that needs the trash's space starts after W/8, also for a last replica.
