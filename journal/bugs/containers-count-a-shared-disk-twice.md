# Depots in containers each counted all the free space of a shared disk

- **Found by:** an independent tester (a model).
- **Symptom:** Two depots with their own host names each showed the 90 MiB of one disk. A file of 140 MiB was admitted, and 26 of its 70 extents stayed below k after the loss of a site.
- **Cause:** The ID of a file system included the host name.
- **Fix:** The ID has the kernel's boot ID, the offset between its wall and monotonic clocks, and the device. The offset separates virtual machines that were cloned while running, which keep their boot ID. The host name counts only where either is unknown.
- **Test:** `TestFileSystemIDIsSharedByContainersButNotByMachines`.
- **Cost:** Five system calls for each reading of a depot's usage. Running clones at one site share their free space until one has set its clock; clones were not tried. Containers with different time offsets, or with the disk under different device numbers (overlayfs), are still counted separately.
