# A host that stopped within a heartbeat of another's start was not awaited

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model).
- **Symptom:** Two watches started 0.7 s apart, and the first was killed or suspended 0.7 s later. Outputs and the run read as whole without its parts.
- **Cause:** An upload that sends no request after a watch has started counts as an earlier job, and heartbeats are 2 s apart.
- **Fix:** One that counts as running, and began less than `--min-age` before, is a host of the same job. Catalog time has whole seconds, so this needs a `--min-age` of 2 s or more.
- **Test:** `TestHostThatStopsBeforeItsNextRequestIsNoEarlierJob`.
- **Cost:** If a job is killed within `--min-age` of its start, and one with another source starts within 10 s, the run stays unfinished until a later `put`.

Open: a host that began earlier than that, and stops within 2 s of the later start. It sends the same requests as a job that was killed just before its successor began (`TestKnownUploadBugs`, expected to fail).

A host that has resumed an older upload is [awaited too](resumed-host-is-not-awaited.md).
