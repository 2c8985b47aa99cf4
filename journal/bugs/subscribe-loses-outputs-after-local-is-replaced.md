# A subscription lost outputs after LOCAL was replaced by its copy

- **Found by:** an independent tester (a model).
- **Symptom:** A user moved LOCAL to another disk with `cp -a` and a rename or a new symlink. `subscribe` announced later outputs that were not in LOCAL, and never delivered them after a restart. `get --follow` exited 0 without them.
- **Cause:** Downloads write through a descriptor of the old directory, but the position was stored by path, in the new one.
- **Fix:** `subscribe` exits 1 before it announces an output or stores a position, if another directory has that path. Its next start continues from the position in the copy. `get --follow` makes the same check at its end.
- **Test:** `TestSubscriptionStoresNoPositionInACopyThatReplacesItsDirectory`, `TestFollowerFailsIfAnotherDirectoryTakesItsLocalPath`.
- **Variant:** Another tester (a model) moved the state directory into the new LOCAL, which hid the change, because only that directory was compared. Now LOCAL is too: `TestSubscriptionStoresNoPositionAfterItsStateMovesToANewDirectory`.
- **Cost:** Four `stat` calls for each stored position.
