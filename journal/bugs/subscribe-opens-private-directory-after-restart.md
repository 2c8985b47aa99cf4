# A restarted subscription opened private directories

- **Found by:** an independent tester (a model).
- **Symptom:** 26 of 60 runs of mode 700 got mode 755.
- **Cause:** The modes of an output's parents were only in memory.
- **Fix:** Before it writes an output, a subscription looks up the parents whose modes it lacks.
- **Test:** `TestRestartedSubscriberKeepsAParentPrivate`.
- **Cost:** One request for each such directory after a restart. Not measured.
