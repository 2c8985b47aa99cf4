# A host that stopped within a heartbeat of another's start was not awaited (partly open)

- **Found by:** an independent tester (a model).
- **Symptom:** Two watches started 0.7 s apart, and the first was killed or suspended 0.7 s later. Outputs and the run read as whole without its parts.
- **Cause:** An upload that sends no request after a watch has started counts as an earlier job, and heartbeats are 2 s apart.
- **Fix:** One that counts as running, and began less than `--min-age` before, is a host of the same job. Catalog time has whole seconds, so this needs a `--min-age` of 2 s or more.
- **Test:** `TestHostThatStopsBeforeItsNextRequestIsNoEarlierJob`.
- **Cost:** If a job is killed within `--min-age` of its start, and one with another source starts within 10 s, the run stays unfinished until a later `put`.

Open: a host that began earlier than that, and stops within 2 s of the later start. It sends the same requests as a job that was killed just before its successor began (`TestKnownUploadBugs`, expected to fail).

The same holds for a host that has just resumed an older upload, as in a resubmitted job: the catalog lists the age since the first opening only. Found by an independent tester (a model), and expected to fail in the same test. Not attempted: it needs the time of the last opening in the catalog, and would extend the cost above to every resumed job.
