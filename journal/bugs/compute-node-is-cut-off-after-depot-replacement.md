# A compute node was cut off once its site had replaced a depot

- **Found by:** an independent tester (a model).
- **Symptom:** After the documented replacement, every command on a firewalled host exited 7, `login` included, and a running watch hung.
- **Cause:** The list of relays changed only at the daily renewal of the login, which itself needs a relay.
- **Fix:** A client that uses relays lists its site's depots at once and every 30 s, and stores any change. Each dial reads the stored list.
- **Test:** `TestHostBehindAFirewall`, "learns the relays that its site has added".
- **Cost:** One more request for each such command, for which its exit waits up to 1 s. A host that runs nothing while all its listed relays are replaced still needs a new token.
