# Repair in a full pool missed W while no depot could connect to the leader

- **Found by:** a model, with `go run ./test/fault -seed 6001 -duration 5s`.
- **Symptom:** One depot accepted no connections, and no depot could connect to the leader. After W = 20 s, 16 to 260 extents were below k, also on feb0db8. No extent was lost.
- **Cause:** The leader planned with free space that was up to 15 s old. It fetched a heartbeat from its peers only once it was late, by the clock that runs at 1/16
  while no site is heard. So it sent copies to full depots, and waited for purged space that was already free. The same clock kept it from transferring leadership.
  One silent depot also delayed every relayed heartbeat by a probe's timeout.
- **Fix:** Lateness for a relay is measured in real time, and relays then follow the heartbeat interval. Each site is probed separately. A direct heartbeat that a relayed one has overtaken still counts as heard.
- **Test:** `TestManagerThatHearsNoSiteNeedsRelaysWithinSeconds`, `TestRelaysFollowTheHeartbeatIntervalUntilADirectHeartbeatArrives`, `TestSilentDepotDelaysNoRelayForAnotherSite`.
- **Cost:** A manager that depots cannot connect to probes each once per heartbeat interval, about twice as often. After a pause, a manager may probe every depot once.
