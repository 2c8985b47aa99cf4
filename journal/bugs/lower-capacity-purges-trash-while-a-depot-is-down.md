# A lowered capacity purged trash while another depot was down

- **Found by:** an independent tester (a model).
- **Symptom:** Trash was purged for a lender's lower `--capacity`, although another depot had room for the excess.
- **Cause:** Nothing moves while an extent is below k, and a pass that planned no move was taken for a lack of room.
- **Fix:** The excess is a lower capacity in the placement model; see [the purge](../purge-decision.md).
- **Test:** `TestLoweredCapacityPurgesOnlyWhatCannotMove`.
- **Cost:** None.
