# Outputs read as whole without the part of a killed watch

- **Found by:** an independent tester (a model).
- **Symptom:** After one of two watches was killed, `get` of each later output exited 0 with one rank.
- **Cause:** A newly finished output waited only for active uploads.
- **Fix:** It also waits for an upload that has stopped during the watch, unless that had declared an empty part of the previous output of the series. The surviving watch still exits 0 with a notice, as released; the documentation had omitted that.
- **Test:** `TestWatch/output_waits_for_killed_host`, `TestStoppedHostIsAwaitedAfterItsUploadExpires`, `TestExpiredUploadIsListedWithItsOpenRoot`.
- **Cost:** An interrupted plain `put` onto the same root looks like a watch that died before its first output, so later outputs wait until it is repeated or aborted. New: `UploadInfo.has_open_root`, which tells its expiry from its completion.
