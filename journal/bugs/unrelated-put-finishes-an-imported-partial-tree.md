# An unrelated put finished an imported part

**Found by:** an independent tester (a model).

**Symptom:** After a `put` of one note onto the imported copy of an unfinished tree, `get` exited 0 with 1 of 20 files.

**Cause:** The import declared `./`, which any walk of that directory confirms.

**Fix:** It declares a name that is derived from the export's root, and only an import of that root confirms it.

**Test:** `TestWatch/only_an_import_finishes_an_imported_part`.

**Cost:** A `put` of the real source needs `uploads abort` afterwards.
