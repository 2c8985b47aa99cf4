# An upgraded sharded subscription lost files of a modified output

- **Found by:** an independent tester (a model).
- **Symptom:** No shard delivered some files of an output that one had skipped before the upgrade.
- **Cause:** The fifth release kept no records of skipped outputs.
- **Fix:** A shard with such a position lists REMOTE once. That records the skipped outputs, and delivers its share of those that have been modified already.
- **Test:** `TestShardWithAPositionOfAnEarlierReleaseCoversAModifiedOutput`.
- **Cost:** That listing. Files of a modified output that the shard had delivered whole are announced again.
