# An S3 move onto the same key that set metadata deleted the object

- **Found by:** an independent tester (a model).
- **Symptom:** `aws s3 mv` with `--metadata` or `--checksum-algorithm`, and `s5cmd mv --metadata`, exited 0 with the objects in the trash.
- **Cause:** The copy is a valid change of metadata, and the deletion a valid deletion.
- **Fix:** For the User-Agents of those two commands, the gateway refuses a deletion once if that client has copied the key onto itself within 10 s, and has neither named nor listed it since.
- **Test:** `move-onto-itself` of `TestAPI`, `TestMoveOntoTheSameKeyKeepsObjects`.
- **Cost:** s5cmd has the User-Agent of the AWS SDK for Go v1. A user of that SDK who sets an object's metadata and at once deletes it has to repeat the deletion.
- **Failed attempt:** The same rule for every client refused the intended deletion in `copy` of `TestAPI`, whose requests to that gateway are those of a move.
- **Still open:** A program's own move, for that reason. Also `rclone move` between two remotes of one gateway: it finds the destination up to date, copies nothing, and sends the reads and the deletion of `rclone delete`. `move-other-clients` of `TestAPI` is expected to fail.
