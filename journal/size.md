# Making the product smaller

The aim was a product no larger than 0.5.0, new features included. It had to get there by losing mechanisms, and lose no documented behaviour. **It was missed.**

The product is `src` without `src/sim`:

    git grep -c '' COMMIT -- src ':!src/sim' | awk -F: '{ lines += $3 } END { print lines }'

That was for 0.6.0, as are the next sections. The last one is about [0.8.0](#from-070-to-080), which missed its own aim too.

## Where it grew

It had 35,468 lines at 0.5.0 (ba1bd4e), 41,406 at 7a02b92, and 43,025 at d1894e0, after all the changes below. In this table each file is counted whole, under its main job.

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

We expected to find thousands of lines of repeated logic, hand-made plumbing and dead code, above all in the command, `src/hypervisor` and `src/common/platform`. We found about 130.

| search | result |
|---|---|
| Runs of four or more like lines in two places | 22 pairs are the same to the letter. Those that we read are openings and endings of files, and class preambles |
| Free functions that no other object of the product refers to, by `nm`, in ten folders that are compiled file by file | One was dead, and one served only the simulator |
| Names that a header declares, and that nothing uses | One function and one field |
| Includes that a source file does not use, by its names, in eight folders | 8 at most |
| Reading the command, `vm`, `platform`, `regions`, `qualify`, `config`, `control`, `store` and `library` | The changes below |

Our second guess was that those searches had looked for the wrong thing: two designs for one job share no text. So we listed the jobs that seemed to be done several times, and merged them.
That was mostly wrong too. Each copy was about ten lines on top of a mechanism that was already shared, and the merged form, with its declaration and comment, is as long.

## What went

| change | lines | cost |
|---|---|---|
| One `replace_file` for four drafts that were renamed, one `read_up_to` for five loops, and one way to mark guests for the command and the hook | −66 | A kill between the write and the rename now leaves a hidden draft. Two of the four reused one name before |
| One function in place of a class for SQLite's statements; the simulator's own way to ask for a lock's owner | −68 | Each row's statement is prepared afresh. See below |
| A capture reads the one ring that the timing thread writes. A queue, a second buffer, a timed lease and two of the agent's services went | −53 | A checksum for each recorded exchange. Recording ends 4,096 exchanges after the last call, in place of 5 s |
| One `statx` call for three, and one mark of a changed file for three | −7 | |
| One `DiskCopy` for the timescale, the failed assumptions and the list of boots | 0 | |
| One `start_program` for `cotime run` and `cotime qualify` | +3 | |

The last two stayed because each leaves one copy of logic that is easy to get wrong. Only one of the two forks had noticed a parent that died before its child was bound to it.

When 512 guests save at once, the host's commit took 13.9, 7.4 and 8.8 ms before, and 14.5, 9.6 and 10.3 ms after. Those are medians of 20 commits, in alternating runs of `bench_calibration` on a busy VM.
The daemon looks for saves only every 50 ms, so we took that cost.

At 1,024 rounds a second, captures of 2 s held 17,500 to 19,100 exchanges and missed none. That was three runs of each pairing of this agent or 0.5.0's with this command or 0.5.0's.

Three drafts are still renamed in their own way, since none of them is a file's bytes: a listening socket, a hard link for QEMU, and the clock page, which is in use before it gets its name.

## What was built, and lost

The patches are in [experiments/size](../experiments/size).

| option | lines | result |
|---|---|---|
| A thread for each socket, in place of the one that gives them turns | −68 | The control socket's tests pass. But the agent has 6 threads, and [the aim is 4](light-agent.md) |
| Search a database's bytes for records, in place of opening it without its log or without its locks | −36 | The store's unit, history and power-cut tests pass. But a search cannot tell that a database is half written, so a save might be ranked without a record that it should follow. It also skips a record of a later format. We could not show that to be safe |
| Root holds a folder only by walking its path, without the two shortcuts | −21 | More system calls in every start, which [a crowd pays for](crowds.md) |

With all three, a start took 6.7 ms of CPU in each of three runs, against 6.7, 6.1 and 5.7 without them. Those are medians of 15 starts on a busy VM, with the builds taking turns, for the lasting threads but the timing thread. We did not time each by itself.

## What looked like one job, and is not

These were read, and not built.

| candidates | what we found |
|---|---|
| The agent's socket servers | The lender and both control sockets already share one `Listener`. The HTTP server is the daemon's, and on TCP |
| Threads that a hung disk may keep | All come from `run_detached`. Calibration's must last, because it holds the state folder open to tell a move from a deletion |
| Four brackets of two clocks | They share a loop of five lines. They differ in which clock is outside, in what spoils a try, and in when to stop |
| Line fits | The agent's is least squares. That of `qualify` asks whether any line exists, and shares no code with the agent that it checks. The system clock's model already uses the agent's `Proof` |
| Searches of `/proc` | Those for running programs and for earlier regions already share `search_processes`. The library's reader may not allocate |
| Locks | They differ in kind: one names its owner, one is a short turn that may be given up, and one outlasts its process. Programs of two releases must also agree on each. `HeldFolder` is no lock |
| `status`, `doctor`, the metrics and `qualify` | All take a guest's condition from `condition_of`, and `status` and `qualify` quote the doctor. The reference's states are worded twice, once for the log and once with a remedy |
| The parts of calibration | Agent and daemon share the store, the ledger and the disk thread. The rest is each side's half of the protocol, and the handling of disks that are full, hung, damaged, shared or restored |

## What stays, and why

These were weighed by reading, and not built.

| option | lines | why not |
|---|---|---|
| Stop reading the calibration offers of 0.3.0 and 0.4.0 | 7 | Their form must still be written, since 0.5.0 reads it first. A guest that is not yet upgraded would lose its second copy |
| Number a save without regard to undated records | 9 | Those records are stored data, and may come back with a disk |
| `replace_file` for the note of boots | 15 | It is written in place, which needs no new room on a full disk |
| A library's HTTP server for the metrics | 130 | We had one, and [six idle connections stopped it](containing-faults.md) |
| CLI11 itself in each command | 100 | Every command's file would compile it |
| Move the TOML getters and `PageModel`, which only the simulator and tests use | 170 | The code would only move |
| Join each header of one function to a neighbour | some hundreds | Only includes and namespaces would go |
| A file of checksummed records in place of SQLite | 600 | It is the largest that costs no feature. But after going back, 0.5.0 must find its database, and the simulator's disks lie under SQLite |

Anything much larger is a promise. For example, 490 lines find a guest whose region has been deleted, so that it can still be marked. About 700 keep `attach` from making a VM that cannot start.
The product can reach 0.5.0's size only if some of those promises, or some new features, are given up.

The release has about 43,300 lines. [The library's side](size-of-the-library.md) has its own account.

## From 0.7.0 to 0.8.0

The aim for 0.8.0 was to stay within 0.7.0's size. **That was missed too.** By the command at the top, 0.7.0 (9da0c2ea) has 51,443 lines, and 53df218f, just before the release, has 60,821. That is 18% more.

In this table each of 0.7.0's files is counted in the folder that it has [since moved to](layout.md). The counts are exact. The reasons come from the files that are new or gone, and from the changelog: we did not trace every line to a change.

| folder | 0.7.0 | 0.8.0 | growth | mainly because of |
|---|---|---|---|---|
| `tools/cli/top` | 0 | 1,119 | 1,119 | [`cotime top`](top.md) is new: a scraper, a parser of metrics, the layout and the screen |
| `hypervisor` | 3,251 | 4,202 | 951 | [Launches without libvirt](launch-without-libvirt.md), the [nvdimm carrier](nvdimm-carrier.md) with its watcher, and [a VM's stated rate](stated-rate-of-a-vm.md) |
| `agent` | 4,060 | 4,974 | 914 | 691 lines are in new files: the [causes of dropouts](dropout-causes.md), which time exchanges have confirmed, the report's dates and totals, and housekeeping in the [slack](slack.md) |
| `library/run` | 3,017 | 3,897 | 880 | [Loops that follow another clock](steered-loops.md), and [relative sleeps](relative-sleeps.md). The timer and the period detector were also split into named steps |
| `tools/cli` | 5,181 | 6,009 | 828 | 642 lines are in new files: the doctor's checks of [a cell](cell.md) and of the daemon's cores, the commands `launch` and `top`, and the check of which programs can be preloaded |
| `daemon/standby` | 0 | 739 | 739 | [The standby](standby.md) is new |
| the rest of `daemon` | 5,263 | 5,866 | 603 | State that is shared with the standby, the measurement for [the stated rate](stated-rate.md), and guests that stay in an earlier folder. The code for 0.5.0's agents went |
| `common` | 5,411 | 6,009 | 598 | [Locked memory](locked-memory.md), keeping off isolated cores, and a rescuer and watchdog that [sleep while all is well](idle-agent.md) |
| `servo` | 3,877 | 4,428 | 551 | [Spot checks](spot-checks.md), the stated rate, and rounds in the slack |
| `daemon/utc` | 1,474 | 2,020 | 546 | Translations that both processes write, more ways to [ask the time daemon](time-source.md), and the [grandmaster's quality](grandmaster-quality.md) |
| `protocol` | 4,484 | 4,843 | 359 | Records of who serves and of the agent's version, and a longer record of regions. The account for 0.5.0 went |
| `storage` | 5,246 | 5,575 | 329 | Dates across timescales, and calibration that is no longer copied for guests that have left |
| `library/api` | 2,331 | 2,607 | 276 | Cycles at a rate in hertz, and the host's quality |
| `clock/page` | 4,146 | 4,409 | 263 | The table in which cycles tell the agent when they sleep, and many small changes |
| READMEs | 0 | 234 | 234 | Each folder now has one |
| `monitor` | 776 | 964 | 188 | [The standby's state](seeing-the-standby.md) |
| `tools/qualify` | 770 | 807 | 37 | The check of a stated rate |
| `clock/publish` | 2,156 | 2,119 | −37 | Taking over 0.5.0's page went, which was 167 lines in two files |
| all | 51,443 | 60,821 | 9,378 | |

| kind of line | 0.7.0 | 0.8.0 | growth |
|---|---|---|---|
| code, with the CMake files | 33,293 | 38,892 | 5,599 |
| blank | 8,012 | 9,468 | 1,456 |
| comments on lines of their own | 4,454 | 5,526 | 1,072 |
| includes and namespaces | 5,684 | 6,701 | 1,017 |
| READMEs | 0 | 234 | 234 |

So most of the growth is again features that the last release lacks. Dropping the support for programs of 0.6.0 and earlier gave back little: the four files that went whole had 255 lines.

About 750 of the new lines change no behaviour. The count was 60,068 at aa4235be. After that, long functions were split, comments became whole sentences, things got [plainer names](names.md), and the folders got their READMEs.
We chose that over the smaller count.

We searched once more for dead code, as names that a header declares and that occur nowhere else in `src` but at their definition. We found none. That search misses a function that shares its name with another.
