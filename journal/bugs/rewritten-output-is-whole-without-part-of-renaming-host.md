# A rewritten output read as whole without the part of the host that renamed it first

- **Found by:** an independent tester (a model).
- **Symptom:** Host B replaced an earlier job's output before it had saved a file of its own. Host A added its part, and `get` exited 0 with that alone.
- **Cause:** The empty directory that B renamed into place had a mark without missing names, as a finished part has.
- **Fix:** B declares its local files in that directory before the rename.
- **Test:** `TestWatch/renamed_part_is_declared_at_once`.
- **Cost:** One walk of the output; not measured.
