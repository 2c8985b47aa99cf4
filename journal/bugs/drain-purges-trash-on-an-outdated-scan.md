# A drain purged trash although a saved file had begun to block it

- **Found by:** a model, by reading.
- **Symptom:** A file was restored from the trash just after a scan. The other items that blocked the drain were purged, and the drain still could not end.
- **Cause:** `purgeForDrain` took from that scan that no saved file blocks the drain.
- **Fix:** It checks that again in the view from which it selects the items.
- **Test:** `TestTrashStaysIfASavedFileHasBlockedTheDrainSinceTheScan`.
- **Cost:** One more scan of the draining depots before such a purge.
