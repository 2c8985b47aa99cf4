# An open file failed as soon as it was replaced

- **Found by:** an independent tester (a model).
- **Symptom:** Reads gave `EIO` although the old content was in the trash.
- **Cause:** Extents were listed on demand, and the catalog lists none of a content in the trash.
- **Fix:** The first open of a content of over 1 MiB lists up to 65,536 extents, which its inode keeps. Later extents, and those whose replicas have all moved since, still need the catalog.
- **Test:** `TestMountDistinguishesReplacements/open_file`.
- **Cost:** The first open waits for the request that the first read used to send, and one more for each 4,096 extents. They stay in memory with the inode. Not measured.
- **Failed attempt:** Listing the extents of trashed contents passed the script, but broke the rule that no request returns the read keys of a file in the trash.
- **Still open:** A file of up to 1 MiB that is replaced between its open and its first read gives `EIO`. Listing its extents at open too
  delayed read-ahead, and took 66 catalog reads for 100 files in `TestMountReadsSmallFilesWithFewCatalogRequests`, whose limit is 50.
