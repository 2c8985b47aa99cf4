# A drain was admitted although target counts and pins no longer fit

- **Found by:** an independent tester (a model).
- **Symptom:** `drain` exited 0, and files stayed below their target counts. The manual says that it is refused.
- **Cause:** Its admission checked only the room at k and for repair.
- **Fix:** From catalog format 4 on, it checks targets, and the pins of the sites that it reduces. A pin to a wholly drained site, and a target above the number of remaining sites, do not count.
- **Test:** `TestDrainThatLeavesNoRoomForAddedReplicasIsRefused`, `TestAddedReplicasMustFitOnTheRemainingSites`.
- **Cost:** Users' added replicas can block a drain until an admin trims them. `depot retire` is still never refused.
- **Failed attempt:** The manual was first changed to match the product, which only weakened the promise. Checking every site's pins let an outage at one site refuse drains at the others (found by a tester, a model).
