# zarr 2 needed 164 s to list a group with a private array

- **Found by:** an independent tester (a model).
- **Symptom:** Through s3fs, that listing took 164 s, and any private file with a numeric name failed after about 40 s with a closed connection.
- **Cause:** A regression of [the fix for fill values](zarr-2-reads-errors-as-fill-values.md): the gateway closed the connection instead of sending 403 for every key that is named like a chunk or like metadata.
- **Fix:** It sends 403 again, except for a chunk whose array's `.zarray` the user can look up. Only there would zarr 2 read a fill value.
- **Test:** `TestRefusalClosesTheConnectionOfS3FSOnlyForAChunkOfAnAccessibleArray`.
- **Cost:** One lookup for each numeric component at the end of a refused key. Not measured.
- **Still open:** zarr 2 reads a private `.zattrs` as empty attributes again. That test ends in the expected failure.
- **Regression:** The first fix looked only for the array's `.zarray`, so a private array of a consolidated group read as fill values (found by a tester, a model). The gateway now also looks for a `.zmetadata` above it, with one lookup for each component of the key.
