# `status --check` passed just after the managers restarted

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 for 3 to 5 s, with every depot down.
- **Cause:** A depot that has sent no heartbeat yet is not offline, so its replicas counted.
- **Fix:** The count is partial until every depot's state is known.
- **Test:** `TestCountIsPartialUntilEveryDepotsStateIsKnown`.
- **Cost:** `status --check` [waits](status-check-fails-during-augment.md) in those seconds.
