# A depot that accepted no new connection stayed online, and its replicas stayed verified

- **Found by:** a tester (a model), who dropped only the SYN packets to one depot, with W = 30 s.
- **Symptom:** No client could read from the depot, but `status --check` exited 0 and repair never started. After two more sites failed, `get` exited 5.
- **Cause:** The port check and the audit used the managers' established connections, and a lease granted on one would also have marked the depot online.
- **Fix:** The port check also opens a TCP connection, without TLS. A depot is unusable after three checks in a row in which no manager could, whatever it grants. A depot that reports having been at its connection limit in the last 10 s is exempt, because a full listen backlog drops SYN packets too.
- **Test:** `TestDepotThatAnswersOnlyOnEstablishedConnectionsIsUnusable` and `TestServerAtItsConnectionLimitIsNotAcceptingConnections`.
- **Cost:** One TCP connection for each port check, which is about 10 a second from each manager in a large pool. Three new protocol fields. The check takes effect once the depot and every manager are upgraded.
- **Regression:** A tester (a model) found that the check spent all its time on the first address of a host name, so a depot with two firewalled addresses and one working became unusable. It now dials all at once; see `TestPortIsBlockedOnlyIfEveryAddressIs`.
- **Open:** A third tester (a model) showed that one address with a local error, such as an IPv6 address on a host without IPv6, now hides the block of the others. Such addresses should be ignored; that was not tried. The subtest `address that cannot be dialed` is expected to fail.
