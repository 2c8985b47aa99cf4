# put took a stale NFS handle for a removal

**Found by** an independent tester (a model).

**Symptom.** A subdirectory whose `lstat` kept failing with `ESTALE` was skipped. `put` and `get` exited 0 with 1 of 4 files.

**Cause.** `IsAbsent` included `ESTALE`.

**Fix.** Only a lookup that finds no entry means absence. Linux itself repeats a lookup after `ESTALE`, so one that still fails is an error. After `ESTALE` on a descriptor, `put` looks the path up again, and fails if the entry is there but stays unreadable.

**Test.** `TestStaleHandleIsAChangeButNoAbsence`. The errors were injected; no real NFS server was used.

**Cost.** A directory that another host replaces while it is listed fails the `put`, which can be repeated.
