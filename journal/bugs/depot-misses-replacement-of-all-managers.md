# A depot stayed offline after all managers were replaced

- **Found by:** an independent tester (a model).
- **Symptom:** A depot that was paused while each manager was replaced never sent another heartbeat, and uploads that needed its site failed. `TestSubscriptionOutlivesAllOfItsFirstManagers` failed 1 run in 40 this way.
- **Cause:** A depot learned of managers only from replies to its heartbeats. It also kept the last list of a stopped manager, so a majority of such lists could veto a new address.
- **Fix:** Every 3 s, each manager sends the member list to the offline depots that it does not hear. A manager's list stops counting when its heartbeat fails.
- **Test:** `TestDepotThatKnowsOnlyFormerManagersComesOnline`, `TestSenderAcceptsAnnouncedManagerThatStoppedOnesOmitted`.
- **Cost:** A new RPC of depots, and one connection attempt every 3 s from each manager to each offline depot. Not measured.
- **Rejected:** a header on renewal requests. A depot that answers its sweeps gets the next one only much later.
