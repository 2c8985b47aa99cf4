# A depot that could not connect to other depots stopped repair to its site

- **Found by:** an independent tester (a model).
- **Symptom:** One of two empty depots at the only possible site had an outbound firewall. After 3 W, 60 of 64 extents were below k.
- **Cause:** A copy that reaches no source penalizes the target's site, which then gets one copy at a time. That went to the emptier depot, which was always the blocked one.
- **Fix:** The depot gets a penalty too, and a site's depot with the least penalty is chosen.
- **Test:** `TestTargetsOfASiteThatReachNoSourceTakeTurns`.
- **Cost:** For up to a minute after such a copy, its site's other depots take the copies that fit there.
