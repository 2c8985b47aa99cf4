# The login of a compute node was never renewed

- **Found by:** an independent tester (a model).
- **Symptom:** Through a relay with distant managers, or with a silent proxy, each command took 2 s longer from the second day on, and the certificate was due to expire in daily use.
- **Cause:** The renewal had 2 s, which finding the route alone could take. Its failure was not recorded.
- **Fix:** The daily renewal has 10 s, and is repeated at most hourly.
- **Test:** `TestHostBehindAFirewall`, "renews a login that is a day old through a silent proxy".
- **Cost:** In an outage, one command an hour waits up to 10 s longer.
