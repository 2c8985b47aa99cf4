# Three dead depots of twelve stopped all changes

- **Found by:** an independent tester (a model), as a regression of the [depot quorum](../depot-quorum.md).
- **Symptom:** With one of two depots down at three of six sites, every change exited 7.
- **Cause:** Ties were broken within a site and among sites, so a quarter of the depots could be a quorum.
- **Fix:** A site counts only with over half of its depots.
- **Test:** `TestHalfOfTheSitesMayBeAQuorumButNotHalfOfTheirDepots`.
- **Cost:** A site with two depots counts for an unforced activation only with both.
