# `drain ADDRESS` selected an empty predecessor

- **Found by:** an independent tester (a model).
- **Symptom:** Exit 0 while the running depot kept every replica.
- **Cause:** Of two IDs at one address it took the one that was registered last.
- **Fix:** It prefers the one that is online.
- **Test:** `TestAddressSelectsTheDepotThatRunsThere`.
- **Cost:** None.
