# A recreated directory lost its group

- **Found by:** an independent tester (a model).
- **Symptom:** Files of mode 640 went to the parent's wider group.
- **Cause:** A tombstone counted only for its owner, or if it hid something.
- **Fix:** It also counts for members who could write there. A tree's upload applies a group that differed from the parent's.
- **Test:** `TestRecreatedPublicDirectoryKeepsItsGroup`.
- **Cost:** Tombstones record the parent's group.
