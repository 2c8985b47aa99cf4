# `manager list` showed ready managers that served nothing

- **Found by:** an independent tester (a model).
- **Symptom:** After an upgrade whose catalogs had no majority, every request exited 7. `manager list` showed three ready managers, and `doctor` blamed the network.
- **Cause:** The state came from Raft alone.
- **Fix:** A manager reports that its digest is unconfirmed. It is then `recovering`, and `doctor` names the remedy.
- **Test:** `TestManagerWithAnUnconfirmedCatalogIsNotReady`.
- **Cost:** One field in `ManagerHealth`. The outage itself [remains](../catalog-digest.md).
