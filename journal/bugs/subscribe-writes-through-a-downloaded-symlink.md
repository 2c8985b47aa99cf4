# A downloaded tree supplied a subscription's state

- **Found by:** an independent tester (a model).
- **Symptom:** After `get` of a tree with the symlink `.depotfs-subscription/reserve`, `subscribe` overwrote its target.
- **Cause:** `get` wrote that directory like any other, and the subscription trusted its content.
- **Fix:** Downloads refuse the name at any depth. A subscription refuses a state directory that is or holds a symlink, and a queued name outside LOCAL.
- **Test:** `TestGetNeverWritesTheStateOfASubscription`, `TestStoreRefusesSymlinks`, `TestStoreRefusesAnUnprocessedNameOutsideItsDirectory`.
- **Cost:** `get` of an uploaded subscription directory exits 1 without `--exclude '.depotfs-*'`.
