# overlayfs hid writes through a mapping

**Found by** an independent tester (a model).

**Symptom.** `put --remove-source` kept the old version of a mapped file, and deleted the new one.

**Cause.** overlayfs was trusted whatever lay below it, and it grants a lease on a file that is mapped but has no descriptor.

**Fix.** Its times are no longer trusted. There, and wherever no lease is possible, shared writable mappings in `/proc/PID/maps` count as writers.

**Test.** `TestMappingWithoutADescriptorCountsAsAWriter`, and `testMappingOnOverlay` on a real mount.

**Cost.** On overlayfs each file is read twice, and hashed before a skip. Not measured.
