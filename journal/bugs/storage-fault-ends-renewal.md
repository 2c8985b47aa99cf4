# Some storage faults ended renewal

- **Found by:** an independent tester (a model).
- **Symptom:** A manager whose syncs failed with ESTALE exited. One that failed just after depots had registered did not renew them. With the other managers stopped, every replica expired.
- **Cause:** Only four error numbers counted as a storage fault. And a manager that only renews does not replay its log, so its catalog lacked the unsynced depots.
- **Fix:** Every failed system call of a write is a fault, EMFILE included, at which Pebble panicked. A change of the depot table is synced.
- **Test:** `TestOnlySystemErrorsCauseAnExit`, which had required that EMFILE reach Pebble; `TestRegisteredDepotsSurviveACrashWithoutReplay`.
- **Cost:** One sync for each command that changes a depot (not measured).
