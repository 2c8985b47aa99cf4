# A manager counted fewer live sites than had synced an entry

- **Found by:** a run of `.ci/run`.
- **Symptom:** `TestWaitDurableCountsSites` failed 18 of 1,400 runs, with 3 live sites instead of 4.
- **Cause:** A member that has failed no longer counts as live. When it caught up, the durable indexes changed at once, but the count only at the next tick of the leader, and then of each follower.
- **Fix:** Both publish the count first.
- **Test:** `TestWaitDurableCountsSites`, with `-race -cpu 1` and a high `-count`.
- **Cost:** None.
