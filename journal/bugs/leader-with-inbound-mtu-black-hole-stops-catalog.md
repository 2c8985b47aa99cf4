# A leader that received no large packets stopped the catalog

- **Found by:** an independent tester (a model).
- **Symptom:** With packets over 1,400 bytes to the leader's site dropped, `put` and `ls` exited 7 beside four healthy voters.
- **Cause:** The leader's own streams worked. Each follower found its stream to the leader blocked and refused requests, but none told the leader.
- **Fix:** Each envelope says whether the sender's bulk stream to its receiver is blocked. A member without a quorum that is unblocked in both directions is impaired, and transfers leadership. It does not simply resign: with two voters left and one direction blocked, neither could then lead.
- **Test:** `TestLeaderThatReceivesNoLargePacketsIsReplaced`.
- **Cost:** One new field in the envelope. A follower finds the fault only about 10 s after it has forwarded a large proposal, so the first commands may time out.
