# Short requests could still take unbounded time or memory

- **Found by:** a model, by reading the code for the siblings of `one-request-of-renames-kills-every-manager`.
- **Symptom:** With each command bounded, 500 concurrent requests of 150 renames still made another user's `cat` exit 7, also after a restart of every manager. Two more showed only in tests. A request that committed one large file many times took unbounded memory before it was proposed. The retained changes could hold 1 GiB of long paths.
- **Cause:** The command queue prices a command by its encoded size. The confirmation plan had no bound, and the change log had one only in entries.
- **Fix:** The state machine keeps a token bucket for each user's unpriced rows (`catalog/workdebt.go`). While it is empty, a command stops at its priced rows with Unavailable, which is not stored. The plan is bounded in replicas, and the change log in bytes.
- **Test:** `catalog/workdebt_test.go`.
- **Cost:** One more table in format 4, and one more lookup for each command (not measured). Other users can still wait for one or two commands of the largest size.
