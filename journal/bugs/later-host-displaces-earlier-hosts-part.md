# A later host displaced an earlier host's part

**Found by:** an independent tester (a model).

**Symptom:** Host B began after host A had ended. Its rename sent the part of A to the trash, and the rest read as whole.

**Cause:** Every older directory counted as that of an earlier job.

**Fix:** A rename onto a directory with no common file name merges, and declares the older files. A [later fix](later-host-displaces-part-with-common-name.md) covers a common name.

**Test:** `TestWatch/part_of_earlier_host_stays`, `rename_over_unsaved_declarations`. Three tests and the model, which expected a replacement with wholly other names, now have a common name.

**Cost:** A job that renames wholly other names over an output needs `rm` and `uploads abort`.
