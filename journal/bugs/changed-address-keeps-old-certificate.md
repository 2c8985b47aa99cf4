# A changed address kept the old certificate

- **Found by:** an independent tester (a model).
- **Symptom:** After a depot restarted with another host in `--address`, TLS verification of its `/metrics` failed.
- **Cause:** A certificate was renewed only for its age.
- **Fix:** A depot also renews one that lacks its address's host, and retries a failed renewal after five minutes instead of an hour.
- **Test:** `TestDepotRenewsItsCertificateForANewHost`.
- **Cost:** None.
