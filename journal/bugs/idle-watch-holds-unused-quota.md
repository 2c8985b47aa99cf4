# An idle watch held quota that it did not use

- **Found by:** an independent tester (a model).
- **Symptom:** Another `put` of the owner was refused within the quota, and a paused watch stayed `interrupted`.
- **Cause:** The extra bytes of a reservation were never given back.
- **Fix:** A session drops them after two heartbeats without a new claim, and when a heartbeat is refused.
- **Test:** `TestExtraBytesAreReportedAndGivenBack`.
- **Cost:** The first file after a pause of several seconds needs a request for space.
