# Listings hid a user's numbered backups

- **Found by:** an independent tester (a model).
- **Symptom:** `.bashrc.~10~` was in no listing of the mount or the gateway, so `cp -a` omitted it and `rclone sync` deleted the local original.
- **Cause:** A listing decided from the name alone.
- **Fix:** A numbered name is hidden only if the catalog has given it, as `EntryRecord.is_kept_version` records. A rename by a user clears that.
- **Test:** `TestKeptVersionsDifferFromNumberedBackups`, `TestListingInPlaceOmitsKeptVersionsThatALookupFinds`.
- **Cost:** Versions that were kept before format 6, or restored from the trash by themselves, are listed. `.NAME.~incomplete~` and `.NAME.~unclosed-ID~` are still recognized by name.
