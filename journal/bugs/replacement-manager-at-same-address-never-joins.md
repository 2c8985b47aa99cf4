# A replacement at a lost manager's address never joined

- **Found by:** an independent tester (a model).
- **Symptom:** The replacement stayed `recovering`, the lost manager could not be removed, and uploads failed.
- **Cause:** Each peer sent the new process the envelopes for both names. It kept the larger session token, which for half of the peers was the wrong one.
- **Fix:** An envelope names its receiver, and any other manager drops it.
- **Test:** `TestReplacementJoinsAtTheAddressOfALostMember`.
- **Cost:** One more field in each envelope.
