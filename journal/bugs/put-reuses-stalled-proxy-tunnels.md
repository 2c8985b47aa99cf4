# `put` waited a minute, or exited 4, after a proxy stalled its open tunnels

- **Found by:** an independent tester (a model).
- **Symptom:** The proxy kept its open tunnels but stopped forwarding on them, and served new ones. `put` exited 4 on a healthy cluster, or succeeded after 61 s.
- **Cause:** Fills share one HTTP/2 connection to each depot. The proxy's kernel still acknowledged, so only a ping could end it, after 30 s + 30 s, which is the default `--timeout`. Each idle store or probe connection also cost a timeout of its own.
- **Fix:** With a proxy, the ping is sent after 4 s and may take 20 s, as for managers. A store that stalls through a proxy closes the client's idle depot connections.
- **Test:** `TestStalledProxyTunnelClosesWithinHalfTheDefaultTimeout` and `TestStoreThatStallsAtAProxyClosesTheIdleTunnels`.
- **Cost:** Only with a proxy: a ping every 4 s on an idle control connection, a new connection after 24 s of silence instead of 60 s, and new handshakes after a stalled store.
- **Still open:** A `--timeout` below about 30 s ends first. `TestStalledProxyTunnelClosesWithinAShortTimeout` is expected to fail. A shorter ping timeout would also disconnect busy depots.
- **Failed attempt:** Closing only the idle connections changed nothing, because the HTTP/2 connection had requests in flight.
