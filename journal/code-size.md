# The size of the source, and of the manual

## Problem

`client`, `cmd`, `exnode` and `internal` had 125,375 lines without tests and generated code. The goal was the 102,155 of baed4339, with all the features that were added since:
published outputs, shards, rules, tasks, ageing, accounts, rates, the disk queue and the data path for sites of many hosts. The manual had 27,700 words, against 20,000; it now has 18,600.

## The source

Seven models each read one area, with the aim of removing 19% of it. They were to look for whole mechanisms, and not to drop a documented feature or a safety check.

| Area | Before | After its own changes | Entry |
|---|---|---|---|
| Catalog | 22,690 | 23,567 | The [split](catalog-packages.md) added 1,064 lines of headers and aliases |
| Client, command line and front ends | 23,123 | 22,643 | [Front ends](size-of-the-front-ends.md) |
| Depots, links and placement | 21,186 | 20,807 | [Data path](size-of-the-data-path.md) |
| Consensus, nodes and RPC | 16,694 | 16,353 | [Managers](size-of-managers-and-nodes.md) |
| Downloads | 14,857 | 14,602 | [Downloads](size-of-the-download-code.md) |
| Repair, renewal and tasks | 14,013 | 13,838 | [Reconcile](reconcile-packages.md) |
| Uploads, without `replicate` | 12,812 | 12,635 | [Uploads](one-upload-pipeline.md) |

The counts include each area's fixes. About 700 of the removed lines are only the headers of small files that were joined. The source ends at 124,667 lines, so **the goal is missed by 22,512.**

**The wrong guess** was that the growth of baed4339 came mostly from inferred intent, so that deleting it would pay for the new features. The guessing did go, but its replacement is no smaller:
staging, parts, shards and runs live in both the catalog and the client. Most judgements that a mechanism must stay come from reading; only the data path's were tested by ablation.

| Option for the rest | Why it was not taken |
|---|---|
| Drop features | Each is documented, and most are released. For `upload` alone, the goal would take [more than all its optional ones](one-upload-pipeline.md) |
| Drop the replay of old log entries, and the migrations | Stored data must open in every later release |
| Move test support, help texts or comments out of the count | It changes the number and not the code |

## The manual

| Text | Where it went |
|---|---|
| The fault run's method | `test/fault/README.md` |
| The audit log's fields; a node's limits | The references of formats and of the command line, 600 words together |
| Each alert's remedy | Its rule, as an annotation, where an operator meets it |
| Cases in which the command's own message says what happened and what to do | Deleted. Their tests remain |
| Upgrade steps for the inferred outputs of the fourth release | Deleted, because nobody upgrades to that behaviour any more |

Joining two of the guide's recipes into one block broke their test, which runs each block as it is written.
