# Testing upgrades with the released programs

## Problem

The stored fixtures prove that each release's formats open. They hold a few files, but no trash, interrupted upload, watch or subscription, and no old program ever runs beside a new one.

| Option | Result |
|---|---|
| Richer fixtures | A watch's state is partly on its scratch disk, in inodes and times that an archive does not keep. Nor can a fixture hold a running client or depot |
| **Build each release from the git history** | Chosen, as `test/upgrade`. It needs that history and about ten minutes, so it runs only with `-releases` |

## What it does

Each release creates a cluster of ten depots and five managers. It leaves a saved tree and its export, a killed `put`, and, where it has them, trash, a killed and a running watch, and a stopped
subscription. The managers are upgraded, and then the depots. The new program must read all of it, resume the `put`, finish both runs, and continue the subscription without repeating an output.

A second test upgrades baed4339 under load, with leases of 30 s. Two old and two new clients save and download trees throughout, and no command may fail. The depots are upgraded one by one,
10 s or more apart, and a site is killed when three are new. Its run on fb58e527 saved and checked 950 trees, with no lapse.

## What it found

- **A new watch published an empty directory over a whole output.** A killed watch of 19b02c2 had saved that output and removed its files, but had left it marked as unfinished, with its emptied directories.
  The data stayed as `.NAME.~VERSION~`. The client's rule against subsets did not apply to unfinished trees; [now it does](one-upload-pipeline.md#a-subset-of-an-unfinished-tree).
- That watch also leaves `.depotfs-removing-*` directories, which are then saved like any others. The changelog's step for that release is to let `--remove-source` finish, and the test follows it.
- A running watch of 19b02c2 is not told to upgrade: it goes on as a plain upload. The manual had claimed that for every release.
