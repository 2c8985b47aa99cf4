# Depots that mounted one network file system each counted all of its space

- **Found by:** an independent tester (a model).
- **Symptom:** Two depots lent 60 MiB each of a file system of 70 MiB. A file of 90 MiB was admitted, and could not be repaired.
- **Cause:** A file system was identified by the host's boot ID and the device number.
- **Fix:** A network or FUSE file system is identified by its type and size, within one site.
- **Test:** `TestMountsOfOneNetworkFileSystemHaveOneID`.
- **Cost:** Separate file systems of that kind with the same type and size at one site count as one, which understates their space.
