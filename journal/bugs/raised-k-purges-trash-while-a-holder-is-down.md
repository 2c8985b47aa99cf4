# Copies for a raised k counted as repair while a holder was down

- **Found by:** an independent tester (a model).
- **Symptom:** `policy set --replicas 5` with one holder lost purged trash for the fourth and fifth replicas.
- **Cause:** The threshold of damage counted listed replicas, dead ones too, so each copy raised it.
- **Fix:** It counts the sites with a good replica.
- **Test:** `TestLostHolderDoesNotMakeTheCopiesForARaisedMinimumARepair`.
- **Cost:** None.
