# A backup could not be restored on a host with another address

- **Found by:** an independent tester (a model).
- **Symptom:** `manager run --address NEW` refused, and advised adding a manager, which needs a running catalog.
- **Cause:** No command could change a manager's address.
- **Fix:** `catalog restore` and `manager recover` take `--address`.
- **Test:** `TestRestoreAtANewAddressRepeatsNoCancelledRetirement`.
- **Cost:** Logins and depots that know only lost addresses need the new one; depots that the backup lists are told.
