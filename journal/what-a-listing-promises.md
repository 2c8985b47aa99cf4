# What a listing in place promises

Sync tools and dask decide from a listing, without opening a file. Model testers showed that failing at the open is not enough: rclone deleted sources, and dask read one byte.
Nothing here was timed. The evidence is the scripts of the bugs in [bugs/](bugs/).

| Question | Options | Chosen |
|---|---|---|
| A placeholder's size | 1 TiB needs no state, but rclone would preallocate it. The largest size of a directory has the same fault. The declared size plus 1 costs a varint for each name | The last. The table's rows had no values, so the digest of a deleted row needed its value too |
| Kept versions | A flag in the entry is exact, but misses those of earlier releases. A name covers them, but also hides a user's `.profile.~1~` | The name, if its version has two digits or more. A tenth backup of a dot file is still hidden |
| An absent name where names are unknown | An error blocks writers that look first, such as rclone and fsspec. A placeholder file gives ENOTDIR for a path through it in a mount, which zarr takes for absence | A placeholder, except that a mount fails the lookup |
| A lost file | Reading each listed file's extents costs seconds for a page of large files. A failed HEAD leaves the listing's MD5, which `rclone --checksum` trusts | The gateway reads the ranking of damaged files, at most once a second |
| pyarrow's HEAD | `100 Continue` every second was tried, and failed: curl counts only bytes of a body | The C++ SDK's User-Agent skips the MD5. Any other client still waits |
| An open that loses a race with a replacement | The kernel repeats after ESTALE only once, and can lose again | The repeated lookup fetches the extents with the entry |
| A repeated Python call | A mark in the catalog covers no `get`, and a file in the destination changes its modes and times | A record in the user's cache directory. A host with another home still nests the tree |
