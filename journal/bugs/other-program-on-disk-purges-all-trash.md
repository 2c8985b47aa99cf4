# A program that kept filling a depot's disk purged all trash

- **Found by:** a model, from the journal's open items.
- **Symptom:** Each purge freed what a repair or an upload lacked, the program took it, and the next purge followed.
- **Cause:** Nothing checked that a purge had made room.
- **Fix:** The leader compares a site's usable space before a purge and once its depots have reported it. After two purges in a row whose space was lost, it purges nothing for that site for W/16, and doubles that delay until one succeeds.
- **Test:** `TestPurgesPauseWhileAnotherProgramTakesTheirSpace`.
- **Cost:** After the program stops without deleting its files, a need at that site waits for the rest of the delay. Each attempt still purges what the need lacks, which may be all the trash; k comes first.
