# Depots on one disk each counted all of its free space

- **Found by:** an independent tester (a model).
- **Symptom:** Four depots at each site shared 90 MiB. An admitted upload could not be repaired after the loss of one site.
- **Cause:** Managers added up the free bytes of all depots.
- **Fix:** A heartbeat names the file system and its free space, which the directory divides among that site's online depots on it. Depots on different hosts that mount one network file system are not recognized.
- **Test:** `TestDepotsOnOneFileSystemShareItsFreeSpace`.
- **Cost:** Two heartbeat fields. Depots with separate project quotas on one device are undercounted.
