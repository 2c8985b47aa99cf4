# A depot kept an expired certificate

- **Found by:** an independent tester (a model).
- **Symptom:** Depots with a full node directory let their certificates expire. `get` exited 5, while `verify` passed over older connections.
- **Cause:** A renewed certificate that could not be written was discarded.
- **Fix:** The node uses it at once, and repeats the write every five minutes.
- **Test:** `TestRenewedCertificateIsUsedBeforeItCanBeStored`.
- **Cost:** None. A depot whose disk stays full for a year cannot renew again, and managers still do not check a certificate after its handshake.
