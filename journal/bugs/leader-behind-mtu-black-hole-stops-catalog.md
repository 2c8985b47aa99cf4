# A leader behind an MTU black hole stopped the catalog

- **Found by:** an independent tester (a model).
- **Symptom:** The leader's uplink dropped packets over 1,500 bytes. Nothing was committed, and no other leader was elected. A follower behind such a path kept its clients, whose changes all failed.
- **Cause:** Heartbeats have their own connection, and the keepalives of the stream of entries flow the other way, so every failure detector was satisfied.
- **Fix:** A receiver that waits for data reports its byte count in each keepalive. After 9 s, or longer under load, in which a peer hears heartbeats but receives no pending byte, it no longer counts toward a leader's or a candidate's quorum, and a follower answers Unavailable. A timeout on the commit index was rejected, because a slow link or disk would then cause elections.
- **Test:** `consensus/largepackets_test.go`, `TestSlowBusyAndIdleStreamsAreNotStalled`.
- **Cost:** A keepalive has up to 19 more bytes, which earlier releases ignore. A follower in that state also refuses reads.
