# `augment` added two replicas to a file that was overwritten during its walk

- **Found by:** an independent tester (a model).
- **Symptom:** The file got a target of 5, and on four sites the task never ended.
- **Cause:** The successor inherited the addition but had no row in the task, so a repeated walk added another.
- **Fix:** The successor also inherits the task's start revision, by which the walk skips it.
- **Test:** `TestAugmentAddsOneReplicaToOverwrittenFiles`.
- **Cost:** None beyond [task order](../task-order.md).
