# One member's rules blocked another's augment

- **Found by:** an independent tester (a model).
- **Symptom:** After 64 timed augments by one user, the owner's exited 4.
- **Cause:** The limit of pins on a file counted all users together.
- **Fix:** Beyond 64, a file still takes each user's first four pins, up to 256.
- **Test:** `TestOneUsersRulesLeaveRoomForAnothers`.
- **Cost:** A content's record can have 256 pins.
