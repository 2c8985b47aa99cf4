# A trim of one site dropped the pins of two that were restarting

- **Found by:** an independent tester (a model).
- **Symptom:** `trim --site` left a target of 3 instead of 5.
- **Cause:** The target was capped at the sites that were online at that instant.
- **Fix:** From format 4 on, offline sites that hold the file and are not draining count too. k sites must still be online.
- **Test:** `TestTrimOfOneSiteKeepsTheReplicasOfOfflineSites`.
- **Cost:** If those sites never return and no other can stand in, the trim stalls until `--replicas` lowers the target.
