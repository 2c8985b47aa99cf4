# A repeated part skips a sealed output without replicas

- **Found by:** an independent tester (a model).
- **Symptom:** The depots lost the files of a sealed part. Its repetition exited 0, and `get` of the published output exited 5.
- **Cause:** No stage re-read a sealed output, and the catalog accepted no change to it.
- **Fix:** A part re-reads its sealed outputs before its passes. The catalog accepts the same content again at the sealed path.
- **Test:** `TestRepeatedPartSendsItsSealedOutputAgain`.
- **Cost:** One more walk of the source, and a re-read of the replicas, if an output waits for other parts.
