# A depot whose blocks could not leave its site stayed verified

- **Found by:** an independent tester (a model).
- **Symptom:** Behind a path MTU fault, 30 replicas were verified after 3 W, and two site failures lost the file.
- **Cause:** The audit discarded a load that got no answer, and heartbeats and renewals are small enough to pass.
- **Fix:** After an unanswered query, the leader repeats a load of one block. If that fails for W/16 and at least 20 s, while loads from two other sites succeed, it keeps the depot offline until one succeeds. An emptied depot is given a test block.
- **Test:** `TestDepotThatSendsOnlyHeartbeatsIsOfflineUntilABlockArrives`.
- **Cost:** Only the leader knows, so other managers show the replicas as verified until they are replaced, and a new leader must find the fault again.
