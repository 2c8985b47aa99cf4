# A depot's restart purged the trash under a leader that had just started

- **Found by:** a model, from the journal's open items.
- **Symptom:** An open upload purged the trash, although a restarting depot had the space.
- **Cause:** The leader had no heartbeat from that depot, and took its free space for zero.
- **Fix:** Such a depot counts as having enough space for as long as it is [awaited](depot-restart-purges-trash.md).
- **Test:** `TestTrashOutlastsTheRestartOfADepotThatANewLeaderHasNotHeard`.
- **Cost:** For W/8 after a leader's start with a depot down, an upload may purge only once it is blocked.
