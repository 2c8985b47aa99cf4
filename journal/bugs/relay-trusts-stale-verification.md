# A relay connected to a service that had taken a node's port

- **Found by:** an independent tester (a model).
- **Symptom:** Until its next list of nodes, a depot opened tunnels to a port at which a node had once answered.
- **Cause:** It remembered the result of the handshake.
- **Fix:** It makes the handshake for every tunnel.
- **Test:** `TestRelayConnectsOnlyMembersAndOnlyToNodes`.
- **Cost:** Two more round trips and a TLS handshake for each tunnel (not measured).
