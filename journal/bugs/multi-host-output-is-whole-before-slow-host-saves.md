# An output was whole before its slow host had begun

**Found by:** an independent tester (a model).

**Symptom:** With two watches of one root, `get` exited 0 with only the fast host's part.

**Cause:** Only a host that had saved something had a mark on the output.

**Fix:** A watch holds a finished output open until every other running upload of the root has a mark on it and no name is missing, or has ended. The last host closes it for all. A watch that ends first sends `EXPECTATION_SHARED`, so that its open directories outlast it. Holding every output until the end of the run was rejected, because subscribers would get nothing before then. A host that has not started its watch looks like no host.

**Test:** `TestWatch/output_waits_for_slow_host`, `TestSharedDirectoriesStayOpenUntilTheLastUploadEnds`.

**Cost:** An output that only some hosts write is unfinished until the others end. One more request for each finished output; not measured. New: `EXPECTATION_SHARED`, `MarkRecord.is_shared`.
