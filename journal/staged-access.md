# The modes of staged outputs

A staged entry has a mode of its own, which a `chmod` of its final path did not reach. Readers of partial data, the publication and the close of a run each had to make up for that, and each missed a case.

| Option | Result |
|---|---|
| Check each read against the final path too, and apply its access whenever the data gets a name | Not built. Totals come from stored modes, so `du` would still count the staged bytes. A closed file that is then moved away leaves nothing to check against |
| Let `chmod` and `chown` change the staged entries with the same final path | Chosen. Reads, totals, caches, publication, incomplete outputs and the trash need nothing of their own |

The staged versions of a command's root are found once, by a seek in each ancestor. A recursive batch shrinks by their number, so thousands of parts stay within the work limit.
A `chmod` opens a staged entry only if a `chmod` had chosen its mode. One that is private because its source is stays so.
A recursive one first walks the staged versions for the entries without a published counterpart, so a publication between two batches hides none from it.
