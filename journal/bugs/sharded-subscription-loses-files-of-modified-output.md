# No shard of a subscription delivered some files of a modified output

- **Found by:** an independent tester (a model).
- **Symptom:** A file was saved into a published output while the shard that owned it was behind. 41 of 80 files reached neither copy, without a notice.
- **Cause:** The change makes the output an ordinary directory, whose files are divided by their own paths. The other shard had already skipped all of them as one unit.
- **Fix:** A shard records each directory that it skips. At the first entry or removal which shows that it is no longer a unit, the shard scans it for its share.
- **Test:** `TestShardsDeliverEveryFileOfAnOutputThatIsModifiedWhileItsOwnerIsBehind`.
- **Cost:** If the owner had delivered the output whole, the other shards deliver their files of it again. Dividing by the directory from which a file has its link revision needs no state, but fails after a rename of the run.
