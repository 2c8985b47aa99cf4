# `put` counted a replica that a pull had found corrupt

- **Found by:** an independent tester (a model).
- **Symptom:** The disk of the writer's depot returned wrong bytes. `put` sent the file again and exited 0, with every extent at only two good sites.
- **Cause:** A corrupt source left the extent's sources, but not its replicas. The failure was charged to the depot that had pulled.
- **Fix:** That depot counts for no open batch, and takes no replica for 10 minutes. A first attempt withdrew it from one batch and otherwise only avoided it. One extent of eight then still had a replica there.
- **Test:** `TestReplicaThatAPullFindsCorruptDoesNotCount`, `TestJobFailsIfTooFewDepotsReturnItsBytes`.
- **Cost:** With only k sites of one depot each, one wrong block fails the upload, with an error that says so. Nothing reads the last replica of a batch before the audit does, as before.
