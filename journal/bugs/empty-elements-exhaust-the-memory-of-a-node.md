# RPCs of empty elements exceeded the memory budget

- **Found by:** an independent tester (a model).
- **Symptom:** One member's RPC of empty messages took 986 MiB at a manager and 500 MiB at a depot, and several were admitted at once.
- **Cause:** The budget counts encoded bytes, and the limits on items apply only after decoding.
- **Fix:** The server first counts a request's repeated elements. What they take beyond eight times the encoded size is charged to the caller's share, and refused above 16 MiB.
- **Test:** `TestRequestOfEmptyElementsIsRefusedBeforeItIsDecoded`.
- **Cost:** One more copy and scan of each client's RPC (not measured). A decoded request can still take several times its charged size.
