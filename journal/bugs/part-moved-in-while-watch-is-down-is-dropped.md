# A part that is moved in while its watch is down is dropped

- **Found by:** an independent tester (a model).
- **Symptom:** An unchanged part was renamed into place before its watch began, and the output was published without it.
- **Cause:** It counted as published, and then as empty.
- **Fix:** That of [part-change-drops-other-hosts-files](part-change-drops-other-hosts-files.md). See [the publication check](../publication-check.md).
- **Test:** `TestPublicationCheck/part_moved_in_before_its_watch`.
- **Cost:** The unchanged part is sent again.
