# A watch followed a retargeted symlink after an outage

- **Found by:** an independent tester (a model).
- **Symptom:** A watch of `/runs/current` saved its tree over another run, at which the link had been pointed meanwhile.
- **Cause:** Each session resolved the destination again.
- **Fix:** Later sessions use the root of the first.
- **Test:** `TestWatch/watch_keeps_its_resolved_root`.
- **Cost:** None.
