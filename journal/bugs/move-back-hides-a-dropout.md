# A VM that moved away and back called its first dropout good

**Found by** the tester of the soak, with two marked moves about a second apart. **Fixed.**

**How it showed.** A member took about 120 readings that were not SYNCED, and the VM's own `cotime audit` called just that window good. The record did hold the dropout, but later by the length of the second pause.

**Cause.** At a new timescale the agent moved every date by the clock's whole step, which includes any pause for which the counter stood still. Only the next round took the pause out again, by the two hosts' offsets to UTC.
The event log could sample the report in between. Back on its first timescale, the record went on from where it was, and so entered all the time up to the shifted dropout as SYNCED.

**Fix.** It has three parts, since the first alone leaves two ways to the same wrong answer.

- The round that changes the timescale also reads the new host's offset to UTC, so its report has the true dates.
- That round ends all confirmation of earlier time. The new host may have no translation yet, as when its daemon is away, and two hosts' system clocks may disagree. So dates that have crossed a timescale never make time good. The agent says so in `doubted_until`, which a daemon of 0.8.0 heeds too.
- A daemon takes no account from a report whose dates are still loose. It sees that in the words which the agent leaves for its successor, so this also covers an agent of 0.8.0.

| option that lost | why |
|---|---|
| A flag in the report | The report has no spare word, and a daemon of 0.8.0 would not heed it |
| The second part, with no change to how verdicts are weighed | Built. The old host then called the VM's whole stay elsewhere `unconfirmed`, which outranked the other host's proof. In one drawn history only 71% of the SYNCED time was good. So what a guest tells a host of its time away now [gives way to proof](revert-stretches-a-dropout.md) |

**Cost.** A guest's own record calls the last second before a move unknown if it had not entered that second yet. It mostly did so before.

**Tests.** `DrawnMoves.LeaveEveryLineAndVerdictAtItsTrueTime`, in tests/storage/events/drawn_moves_test.cpp, plays 100 drawn histories of moves, reverts and reboots among three hosts against the true times.
`TheFirstReportOnANewTimescaleHasTheTrueDatesAndConfirmsNoneOfThem` and the test after it are in tests/agent/statistics_test.cpp.
