# `DepotfsNoRoomForRepair` stayed inactive with only k sites left

- **Found by:** an independent tester (a model).
- **Symptom:** With three of six sites down, the next loss could not be repaired, and the alert was inactive.
- **Cause:** Its metric followed the admission rule, which counts only usable sites, and requires no room for repair on k of them.
- **Fix:** The metric is also 1 if there are files, and outages have left at most k of more than k sites. A cluster that has only k sites still raises no alert.
- **Test:** `TestRoomShortageIncludesTheOutageOfEverySpareSite`.
- **Cost:** In a cluster of k + 1 sites, an outage of one site for 15 min raises a critical alert.
