# A late first part among three hosts kept an output unfinished

**Fixed** since this was written, by [declared outputs](../staged-outputs.md); see `TestDeclaredOutputsResolveAmbiguousExecutions`.

- **Found by:** an independent tester (a model). A developer (a model) found the second symptom with the test.
- **Symptom:** One host added its first part to a whole output, and `get` exited 6 until the other watches ended. If it did so within a second, the output was whole at once, without a wait for the third host.
- **Cause:** A watch that had to wait for one host waited for all, although the one that had finished its part never marks the output again. And it closed its real part as what was left of its empty one.
- **Fix:** A watch that only adds files waits only for the hosts that it has not seen finish a part. It closes no empty part of an output that it holds.
- **Test:** `TestWatch/late_part_among_three_hosts_is_finished`.
- **Cost:** One more listing of such an output; not measured.

Open: if two hosts have finished parts, the late one cannot tell their marks from an empty part, whose host may be late too. It waits until they end (`TestWatch/late_part_joins_the_parts_of_two_hosts`, expected to fail).
Waiting for neither let the output read as whole without another late part, and c6cfa9b7 undid that. Having them mark the output again was designed and rejected: a host that has missed an addition would take its later rewrite for one. A fix needs a mark that says that its part is empty.
