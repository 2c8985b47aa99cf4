# An open file failed as soon as it was replaced

- **Found by:** an independent tester (a model).
- **Symptom:** Reads gave `EIO` although the old content was in the trash.
- **Cause:** Extents were listed on demand, and the catalog lists none of a content in the trash.
- **Fix:** The first open of a content lists up to 65,536 extents, which its inode keeps, or reads a file of up to 1 MiB into the page cache. Later extents, those whose replicas have all moved since, and a small file whose pages were evicted still need the catalog.
- **Test:** `TestMountDistinguishesReplacements/open_file`.
- **Cost:** The first open waits for what the first read used to, also if nothing is read, and in an outage both wait for `--timeout`. A large file takes one request per 4,096 extents, which stay in memory with the inode. Not measured.
- **Still open:** `TestReplacedOpenFileSurvivesTheMoveOfItsReplicas` is expected to fail. Only the catalog knows the later replicas of a content, and the first attempt below shows why it does not tell.
- **Failed attempts:** Listing the extents of trashed contents passed the script, but broke the rule that no request returns the read keys of a file in the trash.
  Listing the extents of small files at open delayed read-ahead: 100 files took 66 catalog reads, where the test's limit is 50.
