# A model of a run over many commands

## Problem

The model of watched runs passed with 23 bugs that publish a part of an output as the whole. Its jobs rewrite whole outputs in the order of their names, under one N, and its chain ends at the first success.

| Option | Result |
|---|---|
| Add the cases to that generator | Not built. Its oracle runs beside the job, and its seeds would have changed |
| **A second generator with the same oracle, one command at a time** | Chosen, as `TestRunHistoriesPublishOnlyWholeVersions`. A failure prints a history of about 20 lines |

Between commands, hosts come and go, lose their disks or some files, and change their parts. The commands are watches, plain and atomic puts, imports and restores, with patterns, kills and suspensions.
The generator deletes each incomplete source that no program could tell from a whole one: it needs a published version, a host without a part, or the catalog's record of a killed job.

## Results

| Code | Seeds that failed |
|---|---|
| c67f7504 | 59 of 60. The nine that were read had purged sources, names out of order, kept parts and `--atomic` with a pattern; others failed in an `import`, or for a changed part |
| The first publication check | 29 of 120: 25 in the archive, 2 for a leftover that a plain `put --part` published, and 2 for an error of the model |
| After the fix of `export` | 3 of 120: those 2, and an imported output that merged into an ordinary directory |

The model's error was to take an ordinary directory for evidence. The generator has only the signal `rename`, and no watch without `--output`, so it cannot find the bugs of `next` or of the close of a run.
