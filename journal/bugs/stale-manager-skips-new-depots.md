# A lone manager renewed nothing on depots that its catalog lacked

- **Found by:** an independent tester (a model).
- **Symptom:** A file on depots that had joined while one manager was down expired while that manager ran alone.
- **Cause:** During a stall, `RefreshAll` went only to the depots in the local catalog.
- **Fix:** It also goes to every unregistered or forgotten depot that has sent a heartbeat.
- **Test:** `TestLoneManagerRenewsDepotsThatItsCatalogLacks`.
- **Cost:** None in format or protocol.
