# Making the product smaller

The aim was a product no larger than 0.5.0, new features included. It had to get there by losing mechanisms, and lose no documented behaviour. **It was missed.**

The product is `src` without `src/sim`:

    git grep -c '' COMMIT -- src ':!src/sim' | awk -F: '{ lines += $3 } END { print lines }'

## Where it grew

It had 35,468 lines at 0.5.0 (ba1bd4e), and 41,406 at 7a02b92. Each file is counted whole, under its main job.

| job | 0.5.0 | 7a02b92 | growth |
|---|---|---|---|
| `cotime run` and `cotime wait` | 0 | 1,562 | 1,562 |
| Monitoring and event logs, which now also record when nobody watched | 2,647 | 3,519 | 872 |
| The responders, and their real-time turns | 860 | 1,497 | 637 |
| Cycles, now also on UTC and with a descriptor | 204 | 657 | 453 |
| VM definitions and the hook | 2,596 | 3,004 | 408 |
| Platform, settings and the control socket | 3,793 | 4,214 | 421 |
| The bridge to the kernel's clocks | 0 | 346 | 346 |
| The clock page, rebuilt on a ceiling; consent; waits | 5,078 | 5,330 | 252 |
| Translations and stamps | 380 | 581 | 201 |
| Exchanges, now also streamed | 575 | 753 | 178 |
| All else | 19,335 | 19,943 | 608 |

So most of it is features that 0.5.0 lacks. Of the 41,406 lines, 26,383 are code. The rest are blank lines (6,696), includes and namespaces (4,876), and comments (3,451).

## A wrong guess

We expected to find thousands of lines of repeated logic, hand-made plumbing and dead code, above all in the command, `src/vm` and `src/platform`. We found about 130.

| search | result |
|---|---|
| Runs of four or more like lines in two places | 22 pairs are the same to the letter. Those that we read are openings and endings of files, and class preambles |
| Free functions that no other object of the product refers to, by `nm`, in ten folders that are compiled file by file | One was dead, and one served only the simulator |
| Names that a header declares, and that nothing uses | One function and one field |
| Includes that a source file does not use, by its names, in eight folders | 8 at most |
| Reading the command, `vm`, `platform`, `regions`, `qualify`, `config`, `control`, `store` and `library` | The changes below |

## What went

| change | lines | cost |
|---|---|---|
| One `replace_file` for four drafts that were renamed, one `read_up_to` for five loops, and one way to mark guests for the command and the hook | −66 | A kill between the write and the rename now leaves a hidden draft. Two of the four reused one name before |
| One function in place of a class for SQLite's statements; the simulator's own way to ask for a lock's owner | −68 | Each row's statement is prepared afresh. See below |

When 512 guests save at once, the host's commit took 13.9, 7.4 and 8.8 ms before, and 14.5, 9.6 and 10.3 ms after. Those are medians of 20 commits, in alternating runs of `bench_calibration` on a busy VM.
The daemon looks for saves only every 50 ms, so we took that cost.

Three drafts are still renamed in their own way, since none of them is a file's bytes: a listening socket, a hard link for QEMU, and the clock page, which is in use before it gets its name.

## What stays, and why

These were weighed by reading, and not built.

| option | lines | why not |
|---|---|---|
| Stop reading the calibration offers of 0.3.0 and 0.4.0 | 7 | Their form must still be written, since 0.5.0 reads it first. A guest that is not yet upgraded would lose its second copy |
| Number a save without regard to undated records | 9 | Those records are stored data, and may come back with a disk |
| One way for root to hold a folder, without `openat2` | 10 | That call is what [made a crowd's start cheaper](crowds.md) |
| `replace_file` for the notes of boots and consents | 15 | They are written in place, which needs no new room on a full disk |
| A library's HTTP server for the metrics | 130 | We had one, and [six idle connections stopped it](containing-faults.md) |
| CLI11 itself in each command | 100 | Every command's file would compile it |
| Move the TOML getters and `PageModel`, which only the simulator and tests use | 170 | The code would only move |
| Join each header of one function to a neighbour | some hundreds | Only includes and namespaces would go |
| A file of checksummed records in place of SQLite | 600 | It is the largest that costs no feature. But after going back, 0.5.0 must find its database, and the simulator's disks lie under SQLite |

Anything much larger is a promise. For example, 490 lines find a guest whose region has been deleted, so that it can still be marked. About 700 keep `attach` from making a VM that cannot start.
The product can reach 0.5.0's size only if some of those promises, or some new features, are given up.
