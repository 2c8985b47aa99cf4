# A reader's trim removed the owner's pin

- **Found by:** an independent tester (a model).
- **Symptom:** Both had run `augment --site`, the reader first.
- **Cause:** Only a new pin was credited to its caller.
- **Fix:** Every user who asks for an added pin is credited, and a reader's trim leaves a pin that another still has.
- **Test:** `TestPinLastsUntilEveryUserHasWithdrawnIt`.
- **Cost:** None.
