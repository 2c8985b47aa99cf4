# Provenance is recorded, not read from names

## Problem

Four reproduced bugs guessed where an entry came from. A kept version was hidden only if its name looked like Parquet. A tail belonged to a file
only if its name had not been shortened. A tail expired although a backup listed its extents. An S3 move lost the protection of an only copy.

## Options

None was timed. The choices rest on the rows that each needs.

| Question | Option | Result |
|---|---|---|
| Which kept versions are hidden? | All | Chosen. A long name is shortened at a character's boundary, so that it stays a valid S3 key |
| Which file does a tail belong to? | A second index of the trash | Not built: one more row for each tail, and two kinds of cursor |
| | A field of the item, and a name prefix that does not depend on the offset | Chosen. One range scan, as before |
| Which tails does a backup list? | Every one that was made after it | Not built: 64 MiB for each 256 appends, without a bound |
| | The first of each file | Not built: wrong if a later merge starts at a lower offset, and it keeps those of files that are newer than the backup |
| | Content IDs as the clock | Chosen. A content carries the lowest ID that had its last extents. The backup lists a tail if its last ID lies between that and the tail's own |
| When is a backup the latest? | When its stream ends | Not built: a client with a full disk would release the tails of the last good backup |
| | When the client has stored it | Chosen. One more request |
| How is a tail kept? | Never purged | Not built: the trash counts as free space, and k comes first |
| | It reenters the trash at its expiry, and gives up its space last | Chosen. The purge still reads only the oldest item |
| How does protection follow an S3 move? | Every copy inherits it | Rejected earlier: each `cp checkpoint latest` would leave a kept version |
| | A deletion passes it to a copy that the original records | Not built: `rm -r` would have to visit every file, and an original can have many copies |
| | The copy records its originals, and is an only copy while none of them is in the namespace | Chosen. No deletion does any work, and a restore of the original ends the protection |

The record is a second form of the source fingerprint, so it needed no change to uploads. It has the last eight originals: with only the nearest,
`cp checkpoint tmp; mv tmp latest` would protect `latest` although the checkpoint exists.

Two gaps showed only on real processes. A log that had only short extents was merged from offset 0, which is an overwrite and leaves no tail: after a
restore, four such logs of four were lost whole. The first extent now always stays. And Python's recursive copy goes through a portable exNode, which has
no content IDs, so it recorded no originals. It now passes the records to the import.

## Limits

A restored catalog does not know the backup that it came from, only the one before. A copy of a range counts as a copy, which only keeps more.

At first a `put` of the same bytes over a copy whose original still existed replaced the record by its source's fingerprint. Keeping only the record
would make each later `put` read the file again, and marking the file as an only copy would keep a version although the original exists. The fingerprint
now holds both: the record takes the place of its flags.
