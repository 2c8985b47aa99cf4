# Local accounts could read the catalog

- **Found by:** an independent tester (a model).
- **Symptom:** In an existing data directory of mode 755, any account read the manage keys.
- **Cause:** `MkdirAll` leaves an existing mode alone, and Pebble creates 755 and 644.
- **Fix:** Each start gives `catalog/` and `raft/` mode 700.
- **Test:** `TestCatalogAndLogAreClosedToOtherAccounts`.
- **Cost:** Four system calls per start.
