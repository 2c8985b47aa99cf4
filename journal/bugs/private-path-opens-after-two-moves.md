# A private path opened after two moves of its parent

- **Found by:** an independent tester (a model). A developer (a model) found the second case by reading the code.
- **Symptom:** A save recreated the private `/run/sub` public, if `/run` had moved twice and either a public `sub` was created between the moves and then removed, or `sub` got new attributes after them.
- **Cause:** A tombstone did not say when its directory had arrived, so a successor counted for the first path. An update stored an ancestor's last move as the directory's own arrival.
- **Fix:** A tombstone has `own_link_revision`, and an update keeps the stored revision.
- **Test:** `TestSuccessorBetweenTwoMovesKeepsTheProtectionOfTheFirstPath`, `TestUpdateAfterTwoMovesKeepsTheProtectionOfTheFirstPath`.
- **Cost:** One more row is read for each tombstone and each update of a directory. Not measured.
