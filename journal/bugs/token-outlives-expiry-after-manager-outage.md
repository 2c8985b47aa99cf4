# A token outlived its expiry during an outage

- **Found by:** an independent tester (a model).
- **Symptom:** A token of 15 s was accepted after 25 s.
- **Cause:** Its expiry was in catalog time, which stops without a leader.
- **Fix:** The token also records its expiry by the wall clock, and the enrolling manager puts its own time in the command.
- **Test:** `TestTokenExpiresWhileCatalogTimeIsStopped`.
- **Cost:** A manager whose clock is ahead refuses tokens early.
