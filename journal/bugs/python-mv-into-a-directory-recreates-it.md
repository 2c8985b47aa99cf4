# Python's `mv(FILE, DIRECTORY)` recreated a directory that had just been moved

- **Found by:** an independent tester (a model).
- **Symptom:** Beside a move of that directory, both calls succeeded in 13 of 100 rounds with the file in a new directory at the old path. No serial order gives that.
- **Cause:** [The fix for the command line](mv-into-a-directory-recreates-it.md) missed the agent, which chooses its destination itself.
- **Fix:** Both use `Client.MoveToResolvedDestination`, which requires the directory and resolves the destination again if that has gone.
- **Test:** `TestMoveResolvesItsDestinationAgainIfTheDirectoryHasGone` covers the shared method. Only the tester's script covers the race through the agent.
- **Cost:** One method of the Go client. As on the command line, such a move fails until the managers are upgraded.
