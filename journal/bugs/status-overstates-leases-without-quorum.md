# `status` overstated leases without a quorum

- **Found by:** an independent tester (a model).
- **Symptom:** A lagging survivor reported 44 s of lease, and a file that its catalog lacked was lost after 38 s.
- **Cause:** The bound for unlisted allocations reached only the manager's health, which `status` does not print.
- **Fix:** `Resolver.ListDepots` applies it to each depot, so `status`, `depots` and the dashboard all have it.
- **Test:** `TestUnlistedLeasesGrowWithAStallAndAreNotOverstated`.
- **Cost:** Early in a stall, `status` shows only about 2 T, although the listed replicas have more.
