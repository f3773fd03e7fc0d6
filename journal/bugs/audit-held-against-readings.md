# What `audit` and `events` got wrong against applications' readings

**Found by** the tester of the audit, who wrote none of it.

**The trial.** Two C programs read the clock, every 0.7 ms and every 0.7 s. They noted the system time around each reading, its status, and whether the reference lay within its bound.
About 35 scenarios ran on the real programs: kills, stops and restarts, markers, jumps from 300 ns to an hour, lost files, damaged and full state folders, rotation, moves, reboots, and each side at 0.5.0.
Each was then asked about through the regions, the daemon's state folder and the agent's.

## Fixed

| how it showed | cause | fix |
|---|---|---|
| In a guest, `events --since` exited 3 for an instant within a plain dropout, in 3 of the first 18 scenarios. It also named a dropout that went on as not watched | The log spoke only up to the earliest date of its next line's round. A look after that seemed to show a dropout with no line | A line explains the time until the next is logged. The last one explains it until the record's next SYNCED |
| After an unmarked leap of 10 s, up to 10 s of clean time was `found_wrong`: after the recovery on the host, and before the leap in the guest. Half of the clean readings were good, and 99% now are | A logged wrong stretch is measured by the clock that was wrong, and outranked the record | On the host it ends when it was logged, at the latest. In the guest it gives way to a record that has it |
| In 3 of 24 leaps of an hour, the guest had no good time afterwards. In the one that was traced, it was `clock_stepped` | The agent looked between the leap and its next round, and took the reference from its counter | It takes none from a counter that is over 10 s from the last exchange. A smaller leap can still cost its own length |
| After a guest's state folder was emptied, `audit` refused it until the next event | The tool looked only for the log | A record will do |
| An agent that started on a new region logged no line for its dropout, and `events` said that one was lost. This was so before the redesign too | With no report to inherit, its first round was compared with itself | It is compared with counts of zero |
| An agent had been dead for 13 s, within its margin. `audit --state` with no name left that guest out and said good | A guest whose record had ended was taken to have left | It stays until its log says that it left |
| With no guest named, the text did not say which single guest it had judged | | It does |

The tests are in tests/storage/events: history_test.cpp, status_changes_test.cpp and test_audit.py.

## Where `good` said more than is known

The manual said that every reading in a good window was SYNCED. The record knew only the clock that the agent publishes, so these were good. They are now unknown: see [late followers](audit-misses-a-late-follower.md) and [hidden jumps](audit-misses-a-jump-before-a-marker.md).

- After a lost page or region, the slow reader got its one HOLDOVER reading up to 0.6 s after the dropout's end.
- A reader with the library of 0.5.0 stayed in HOLDOVER after its agent's upgrade, as the upgrade's steps say. All that time was good.
- With the daemon dead, the counter jumped by 20 µs, and a marker came 2 s later. The 2,415 wrong readings in between were good, since nothing ever finds them wrong.

## Left as they are

- A look at a slow exchange proves nothing. With 512 guests on two cores, the host's record of one guest in eight began 2 to 7 s after its first SYNCED. Now and then one lagged so far that `--state` called its last seconds unknown.
- The host's `events` lists a leap's wrong stretch twice, once with the leap in its length, as it did before the redesign. And a guest's record has that stretch only once the guest is SYNCED again, so until then its log's date stands.
- With a marker every few seconds, 92 to 99.5% of clean readings were good, since each dropout starts at the agent's last round. Under kills and restarts alone it was 100.0%.
