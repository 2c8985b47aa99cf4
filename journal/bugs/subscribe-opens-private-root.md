# A subscription made a private run readable locally

- **Found by:** a developer (a model), by reading the code.
- **Symptom:** `subscribe` of a REMOTE of mode 700 created LOCAL with mode 755, so local accounts could read its files of mode 644.
- **Cause:** LOCAL holds the subscription's state, so it is created before any manager has answered. Nothing gave it a mode later.
- **Fix:** A LOCAL that the subscription creates gets a marker. Before the first download, it loses the permissions that REMOTE denies to its group and to others, and the marker is removed. Mode 700 for every new LOCAL was rejected, since a site subscribes for all its users.
- **Test:** `TestNewLocalDirectoryIsNoMoreOpenThanTheRemoteRoot`.
- **Cost:** One request for each new subscription (not measured), and the file `new-root` in its state. A LOCAL that exists already keeps its mode.
