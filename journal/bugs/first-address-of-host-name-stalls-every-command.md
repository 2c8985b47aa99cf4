# The first address of a host name stalled every command

- **Found by:** an independent tester (a model).
- **Symptom:** If a node's name had two IPv4 addresses and the first dropped packets, `get` of 30 MiB took 19 s, and `doctor` reached no manager.
- **Cause:** `net.Dialer` tries the addresses of one family in turn, each for its share of the timeout.
- **Fix:** The router resolves the name, and staggers its addresses.
- **Test:** `TestHostBehindAFirewall`, "connects to a host name whose first address drops packets".
- **Cost:** Each new connection waits one stagger for each dead address ahead of the live one.
