# A recreated directory lost its group

- **Found by:** an independent tester (a model).
- **Symptom:** Files of mode 640 went to the parent's wider group.
- **Cause:** A tombstone counted only for its owner, or if it hid something.
- **Fix:** It also counts for members who could write there. A tree's upload applies a group that differed from the parent's.
- **Test:** `TestRecreatedPublicDirectoryKeepsItsGroup`.
- **Cost:** Tombstones record the parent's group.
- **Follow-up:** a second tester (a model) found that this gave a colleague's wider former group to a new run, and that a collected subdirectory still lost its group. Another user's public directory now yields the narrower of its group and the parent's, or none, which costs a scan of the members. A subdirectory with its own group leaves a tombstone. See `TestFormerPublicDirectoryDoesNotWidenTheGroup` and `TestSubdirectoryKeepsItsGroupAfterItsTreeIsCollected`.
