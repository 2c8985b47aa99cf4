# A restart in another time namespace expired every lease

- **Found by:** an independent tester (a model).
- **Symptom:** A depot that restarted with a boot clock 100 hours ahead deleted all its data.
- **Cause:** Uptimes with one boot ID were compared, but each time namespace has its own offset.
- **Fix:** The offsets are part of the boot ID, so such a move counts as a reboot. Subtracting the offset would misread the stamps that earlier releases wrote inside a namespace.
- **Test:** `TestTimeNamespaceWithAnOffsetCountsAsAnotherBoot`.
- **Cost:** The downtime of such a move, and once that of the upgrade, does not count against leases. The format is unchanged.
