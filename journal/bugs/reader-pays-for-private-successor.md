# A reader paid for a successor that they could not read

- **Found by:** an independent tester (a model).
- **Symptom:** After a move into a private directory and an overwrite, the reader was charged for 20 MB, and so learned the size.
- **Cause:** A successor inherited additions whatever their users' rights.
- **Fix:** `WithdrawRefusedAdditions` drops those of a user who may not read the replaced file.
- **Test:** `TestSuccessorDropsTheAdditionOfAUserWhoMayNotReadIt`.
- **Cost:** One permission check for each addition to an overwritten file.
