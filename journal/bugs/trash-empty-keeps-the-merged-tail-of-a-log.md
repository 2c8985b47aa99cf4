# `trash empty FILE` left the appended part of the file in the trash

- **Found by:** an independent tester (a model).
- **Symptom:** After 260 appends, `rm --purge` and `trash empty` of the file, `trash restore 'NAME.~from-OFFSET~'` returned 256 of its lines.
- **Cause:** A regression of the fix that keeps merged tails. Their items have another path than the file.
- **Fix:** In format 4, `trash ls` and `trash empty` of a path include the overwritten items `PATH.~from-OFFSET~`. `rm --purge` leaves them, like any overwritten version.
- **Test:** `TestEmptyingTheTrashOfAFilePurgesOnlyItsTails`.
- **Cost:** One more range scan for each request. Overwritten versions of a user's own file with a name of that form are included too.
- **Open:** A name that would exceed 255 bytes with the suffix is shortened, and only its directory's path covers it. Matching it could purge another file's tail. `TestEmptyingTheTrashOfAFileWithALongNamePurgesItsTails` is expected to fail.
- **Closed in format 5:** see [provenance](../provenance.md).
