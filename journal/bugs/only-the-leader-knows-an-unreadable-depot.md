# Only the leader knew that a depot was unreadable

- **Found by:** a model, from the journal's open items. It was not reproduced on real processes.
- **Symptom:** A follower counted the replicas of a depot that the leader kept offline, and offered that depot to uploads.
- **Cause:** Only the leader loads blocks, and it recorded the result in its own directory.
- **Fix:** Every 5 s, each manager asks the others which depots they find unreadable. It never passes on another's report, so none outlasts its leader.
- **Rejected:** a state in the catalog. The fault may be on the path to one leader, and its successor would have to disprove it.
- **Test:** `TestFollowerLearnsThatTheLeaderCannotReadADepot`.
- **Cost:** One small request to each other manager every 5 s. A follower whose request fails counts the depot until the next one.
