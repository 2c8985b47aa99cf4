# A later host displaced a part with a common file name

- **Found by:** a model, while it fixed the [case without one](later-host-displaces-earlier-hosts-part.md).
- **Symptom:** Host A saved `{Header, rank0}` and ended. Host B renamed `{Header, rank1}` into place, `rank0` went to the trash, and the rest read as whole.
- **Cause:** One common name made the remote directory count as an earlier version.
- **Fix:** If each side has a name that the other lacks, the two are merged and the older files are declared. A directory with no name of its own still replaces: it would add nothing as a part. So does one that lacks `rank2` but shares `rank0`, because two hosts write no rank twice. The first attempt lacked that rule, and failed a restart with fewer ranks and a new header.
- **Test:** `TestWatch/earlier_part_with_common_name_stays`. `rename_over_killed_put_replaces` and `follower_keeps_its_copies_apart_from_numbered_names` demanded the guess, and now replace an output by one with fewer names.
- **Cost:** A restarted job whose output gains a name and loses a whole series exits 6, and needs `rm` of the stale files and `uploads abort`.
