# An upload on the last k sites left no room for their repair

- **Found by:** an independent tester (a model).
- **Symptom:** After the loss of two of five sites, small files up to `admissible_bytes` left 7 of 90 older extents below k for good.
- **Cause:** With no further loss to keep room for, admission used whole capacities. The free space that remained was in pieces smaller than an extent.
- **Fix:** The estimate says whether a depot with replicas is left out (`needs_repair`), and the rule then subtracts the slack. That covers drains too.
- **Test:** `TestUploadLeavesSlackForAPendingRepairOnKSites`.
- **Cost:** On k sites, up to 64 MiB less of each depot is admitted while a depot is offline or draining.
