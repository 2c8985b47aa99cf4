# A depot without inodes shrank its site

- **Found by:** an independent tester (a model).
- **Symptom:** With two depots at each site and one out of inodes, `put` of 100 MiB exited 4 although every site had 191 MiB free.
- **Cause:** The fix for [one disk without inodes](disk-without-inodes-refuses-all-uploads.md) left the depot's bytes out of its site's capacity, while its data still needed room.
- **Fix:** Only a site whose depots are all over a quota is left out.
- **Test:** `TestDepotOverQuotaCountsBesideAnotherDepotOfItsSite`.
- **Cost:** None known.
