# The delay after futile purges blocked a later repair

- **Found by:** an independent tester (a model).
- **Symptom:** Another program had taken the space that purges freed for an upload. After the loss of a site, 12 extents stayed below k for 1.5 W beside 68 items of trash, and were lost with two more sites.
- **Cause:** The delay doubles up to 16 W, and applied to every need.
- **Fix:** While a saved extent below k waits for that site's space, the delay is at most W/8.
- **Test:** `TestDelayAfterFutilePurgesHoldsARepairForAPartOfTheRepairWindow`.
- **Cost:** If the program still takes the space, such a repair purges trash in vain every W/8.
