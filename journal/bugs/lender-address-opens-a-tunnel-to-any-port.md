# Depots relayed to any address that a lender announced

- **Found by:** an independent tester (a model).
- **Symptom:** A member got raw TCP to a loopback service at another site.
- **Cause:** The relay trusted the list of addresses.
- **Fix:** The relay first completes a TLS handshake with a node at the resolved address. A first attempt used a second connection for that, which waited 30 s on a service that handles one at a time.
- **Test:** `TestRelayConnectsOnlyMembersAndOnlyToNodes`, whose nodes now speak TLS.
- **Cost:** Two more round trips for [each tunnel](relay-trusts-stale-verification.md). Not measured.
