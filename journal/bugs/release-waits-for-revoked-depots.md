# `catalog release` and repair waited for each other

- **Found by:** an independent tester (a model).
- **Symptom:** After `manager recover` in a pool that trash had filled, live extents stayed below k, and `catalog release` named the lost depots as unreachable although they were revoked.
- **Cause:** The hold purges nothing. The catalog forgets a revoked depot only once repair has replaced its replicas, and the inventory counted it until then.
- **Fix:** The inventory omits a revoked depot that does not answer.
- **Test:** `TestRevokedDepotDoesNotDelayTheRelease`.
- **Cost:** None. Repair that needs the trash's space still waits for the release.
