# The catalog's packages

## Problem

`internal/manager/catalog` was one package of 21,406 lines. Its `transaction` type had every write of the state machine, and nothing kept
the code for keys from calling the code for outputs. The [package's README](../internal/manager/catalog/README.md#packages) has the result.

Commit 2b00e906 is the split. Its subject, "x", is a slip of the command that amended it.

## Finding the boundaries

A throwaway program on `go/types` took an assignment of files and single declarations to packages. It listed each use of a declaration or field
of a higher package, and the names that would have to be exported. The same program then made the move, so the assignment could be changed and repeated.

An earlier review had counted 218 upward dependencies among files. Most were only helpers in the wrong file. With those assigned
one by one, 20 declarations still pointed upward, for these causes:

| Upward edge | Resolution |
|---|---|
| Every row write told the index of format 4's marks | The two functions that create a mark or a missing name do |
| Quotas, groups and devices asked `Access` whether the caller is an admin | The transaction knows its caller |
| Writing directories unpublished changed outputs | `namespace.FlushTrees` calls both |
| A change can carry an extent | `changelog` is a layer above `replication`, not a part of `core` |
| The state record has the ledger | `Commit` takes it, and `LoadState` returns it |
| The price of a command depended on the queue's idea of bulk work | It is a parameter |
| Marks were looked up by `Entry` | They take a directory's ID and path |
| Additions, pending keys, the depot table's getter, the expiry planner | Moved |

No hook or interface was needed. The five packages first proposed would have left `uploads` at 4,500 lines, so that became `uploads`, `outputs` and `saving`.
For that, the methods of `fileSaver` that seal outputs got a type of their own.

## Options for the shared types

Only the chosen one was built.

| Option | Why |
|---|---|
| One `Transaction` at the bottom, and functions above it | The bottom package would hold every layer's state and types, and each query of a view would change at its callers |
| A `Reader` and a `Transaction` for each layer, which embed those below | **Chosen.** State such as the free queue, the edited marks and the tree changes is private to its layer. Method bodies only change case |
| The same for `Access` | A third chain, for 13 public methods. They take the access as an argument instead |

A layer's `Transaction` reaches the lower readers both through its own `Reader` and through the lower `Transaction`. Go rejects such a selector at equal
depth, so the lower one is wrapped in a struct. The costs: `View` shows every exported query of every layer, and about 800 names and fields were exported, of which some 20 only for
the tests' consistency checks and limits. `exports.go` has aliases, so no importer names a layer.

Tests stayed in `catalog`, except those of the pacer and of the upload table: they drive commands through all layers, and share one fixture.

## Figures

The recorded logs of formats 1 to 4 replay as before; those of formats 3 and 4 are compared by a hash of all rows.

Format 5 has no such fixture, so the commands of the old code's tests were recorded once. All 1,197 logs that the old code replays to the same rows, the new code does too.
The other 84 replay on neither; some tests change limits or restore a snapshot midway.

| Alternating runs on tmpfs, files a second | Before | After |
|---|---|---|
| `bench/catalog -managers 3 -count 150000 ingest` | 14,572; 14,722; 15,498 | 14,605; 15,031; 15,235 |
| `BenchmarkApplySmallFiles` | 32,539; 30,955; 33,564 | 28,909; 33,546; 34,835 |

The ingest runs ended with 27 to 32 MB of table files before, and 32 to 40 MB after. The rows are the same, so that is probably the moment of a compaction; it was not examined.
The program grew from 71.7 to 73.3 MB.

On shared cores, baed4339 did 39,195 to 42,307 files a second in the second benchmark, against 32,806 to 35,327. Profiles spread the difference over larger records,
the checks for staged paths, and the memtable, so nothing was changed for it.

## Size

The aim was 18,500 lines with the subpackages, from 22,690. **The result is 23,567.** The split added 1,064: the layers' types, the aliases, imports, and a comment
for each exported name. Simplification then removed about 240, and a fix added about 25.

| Considered | Result |
|---|---|
| Scans of uploads that could fail, although uploads are in memory | Removed, with the error results that followed from them |
| Repeated code for sparse maps, lazy caches, existence tests and whole walks | One helper each |
| Files that were fragments of one job | Merged |
| Storage errors as a panic, like an exhausted budget | Not built. A call-graph count found only 164 lines of plain checks for storage errors alone in transactions, and 165 elsewhere, where a view must return them. The other 1,023 also pass on rejections |
| A sticky error on a view | Rejected: a failed scan would look complete until somebody asked |
| Replay of formats 1 to 4: 1,075 lines in files of their own, and 185 conditions | Stays. A manager that is upgraded may have such entries left to apply, and must reach the rows that the others have |
| The join index for format 4's marks, which is only faster | Stays. It changes the count of rows, which decides rejections and work debt |
| Embedding the protobuf records, instead of converting them | Not built. `Entry`, `Content` and `Upload` are copied and then edited throughout, which pointers would make unsafe |

The rest implements documented behaviour, mostly of permissions across moves and removals.
