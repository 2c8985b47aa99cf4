# Restarting a depot during an upload purged the trash

- **Found by:** an independent tester (a model).
- **Symptom:** A restart of 2 s emptied the trash of a pool with 1,621 MiB free.
- **Cause:** The purge dropped an offline depot's free space at once, and made room for the whole reservation.
- **Fix:** An awaited depot's last free space counts while uploads can proceed. Blocked uploads, drains and pins wait 10 s for it. Repairs of saved files do not wait. A first attempt let every repair pass, and the upload's own pending extents then purged 8 of 10 items.
- **Test:** `TestTrashOutlastsTheRestartOfADepotWithFreeSpace` and `TestOnlyTheRepairOfASavedFilePurgesTrashDuringARestart`.
- **Cost:** An upload that needs the trash's space just after a depot has failed waits up to 10 s longer.
- **Second cause:** A developer (a model) saw the script fail again under load. The purge could use a scan from during the restart after the depot was back. A scan now records the depots that it awaited. `TestScanFromDuringARestartPurgesNoTrashAfterIt` shows it.
  With 12 clusters at once, the script failed 6 of 36 runs before that change, and 0 of 36 after it.
