# A mapper's missing key was taken for a pattern

- **Found by:** a model, while it reviewed the wildcards of `rm`.
- **Symptom:** `del mapper["dat?"]` removed the key `data`, `mapper["dat?"]` returned a dictionary, and `clear` of a missing root with `*` removed its siblings.
- **Cause:** `FSMap` passes keys to `rm` and `cat`, which expand a name that does not exist.
- **Fix:** Neither expands anything when `FSMap` calls it. `fsspec.get_mapper` builds that class itself, so a subclass would not be used.
- **Test:** `test_keys_of_a_mapper_are_not_patterns`. The first version made `cat` and `rm` unpicklable: `test_method_can_be_sent_to_a_worker`.
- **Cost:** None.
- **Still open:** A direct `rm("chk_????")` or `mv`. The call for a missing name is byte for byte the call for a pattern, which fsspec documents and `test_patterns_select_what_is_moved_and_removed` requires. Expanding removes too much in one case, and refusing fails the other, far more common one.
