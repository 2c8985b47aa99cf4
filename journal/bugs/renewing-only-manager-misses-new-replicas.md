# A manager that only renewed missed new replicas

- **Found by:** an independent tester (a model).
- **Symptom:** A manager's disk filled, files were saved, and a firewall then left it as the only manager that reached one depot. The new replicas there expired.
- **Cause:** It sent `RefreshAll` only if no manager's catalog advanced, and its own sweeps lacked the new replicas.
- **Fix:** The lease gossip names the depots whose sweeps are failing. A manager whose own copy does not advance sends those `RefreshAll`. Doing so for all depots would keep every orphan alive.
- **Test:** `TestFrozenManagerRenewsNewReplicasThatOnlyItReaches`.
- **Cost:** One more field in the gossip. Unlisted allocations on such a depot last up to 2L/3 beyond the fault.
