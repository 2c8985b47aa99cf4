# A slow commit discarded finished copies, or listed expired ones

- **Found by:** a model, in the logs of fault seed 5101 on an overloaded machine.
- **Symptom:** 1,189 finished copies were refused as confirmed too long ago, and made again. Then 1,158 were listed and found absent, because their leases had ended. The repair missed W.
- **Cause:** A copy has a lease of 2 T until it is listed, and nothing renewed it while its proposal waited. The command's age is in catalog time, which lags behind a slow log.
- **Fix:** The leader renews the copies until the proposal returns. If the catalog finds the confirmation too old, the leader confirms and proposes again, at most twice.
- **Test:** `TestCopiesAreRenewedWhileTheirCommitWaits` and `TestCopiesAreConfirmedAgainAfterALateCommit`.
- **Cost:** One request for each T/4 that a commit waits.
