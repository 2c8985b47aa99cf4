# `s5cmd sync --delete` erases the local copy if the gateway's listing fails (another program's)

**Not fixed:** it does the same without depotfs, and is now listed with [the other programs](../../docs/analysis.md#other-programs).

- **Found by:** an independent tester (a model).
- **Symptom:** With the managers down, s5cmd deleted all 1,506 local files and exited 0. After a slow 403 for a private directory, it deleted them and exited 1. The cluster keeps its data. The AWS CLI and rclone delete nothing.
- **Cause:** s5cmd's `command/sync.go` skips a listing's error and compares what has arrived. `AccessDenied`, `NoSuchBucket` and `--exit-on-error` cancel a context, which does not stop the deletion once the local listing has ended.
- **Failed attempts:** A mock server answered the listing after 1 s with 403 `AccessDenied`, 404 `NoSuchBucket`, 400 `InvalidRequest`, 400 `ExpiredToken`, 500 `InternalError`, 503 `SlowDown`, 503 `ServiceUnavailable`, an error in a 200, a truncated body, or a closed connection.
  With `--retry-count 0`, s5cmd deleted every file in all 40 runs: with 3 and 1,506 files, with and without `--exit-on-error`. Not tried: never answering, which would hang every client.
- **Fix:** None in depotfs; s5cmd must skip the deletion after a failed listing. `docs/analysis.md` no longer calls it safe.
- **Test:** `TestSyncWithDeletionKeepsLocalFilesIfTheListingFails` is expected to fail.
