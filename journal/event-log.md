# The event log and the capture

**Superseded in part** by [one module for events](audit.md), which rebuilt the host's side and added the record. The format of the logs and the capture stay.

## The problem

After a dropout an operator needs its cause and the exchanges before it. The agent has about 2% of a core and 16 MiB,
and the disk that takes the log may be the very thing that is failing.

## Storage

SQLite was at hand, since calibration uses it. It was not chosen, and not measured: the log is only ever appended to and
read whole, `cotime events` must read it without the agent and without taking a lock that could hold the agent up, and
one damaged page should not cost the history. Lines of JSON in spdlog's rotating files give the bound for free, and
damage costs one line. Each line starts with its line break, because a line cut short by a power loss would otherwise
swallow the first event after the reboot, which is the one most wanted.

A standing writer thread would have to be joined at exit, and a hung disk would then hold up the agent's restart. Each
batch gets a thread of its own, which shares nothing with the service and can be abandoned. The test makes the log a FIFO
that nobody reads.

An event with its 24 exchanges takes about 3.5 KB, so 2 MiB holds about 500.

## Causes

Readers age the bound themselves, so a dropout can begin and end without the agent ever publishing HOLDOVER: it was
stopped, and its first round back is good. Logging only changes in the published status would miss exactly these. So the
log follows the report's count of dropouts, and its record of the last four, and one round can give two events. That also
covers the rounds that are dropped when the services fall behind.

## On the host

"Why did press drop out at 03:12?" had to be asked inside the guest, whose log is dated by a system clock that may be the very thing that was wrong, and
which has no line at all while its agent is dead.

| design | verdict |
|---|---|
| The daemon watches each status change | It must wake as often as the shortest dropout, knows no cause, and misses all that happens while it is dead, which is the commonest cause |
| The agent sends its events through a mailbox | A second protocol with acknowledgements, and still nothing from a dead agent |
| The report holds the last four dropouts, and the daemon looks once a second | Built. No new channel, and one wake-up a second for all guests |

Only the third was built; the others were weighed on paper.

**A dead agent.** The host presumes a dropout when `synced_until` passes, which needs no heartbeat. The trouble is counting it twice, since the next agent counts
it too. So a line is keyed by the guest's boot and the dropout's number, the host uses the number that the agent would, and the last line with a key stands. The same rule
makes a restart of the daemon harmless, lets a dropout be logged before it has a length, and lets the tool add what the regions show while the daemon is dead.

I first took that key to be unique. It is not: a guest that is reverted to a snapshot counts the same numbers again, and its new dropouts replaced the old ones in the log.
Now what has ended is never rewritten, and a different story under the same number is a new incident.

**A log for each guest.** With one shared log, a guest that flaps, or lies, would push out every other's history within hours.

**Reading from the end.** `scripts/bench commands` showed the worst command to be `cotime events` over 256 full logs: 3.5 s to print 20 lines, all of it parsing JSON. The daemon did
the same work at each start. An index, or SQLite, would have cured that at the price of a second file that can be damaged. But only the last few incidents can still change, and whatever was last
written before a time had ended by then. So a reader starts at the end and stops early. That took it to 73 ms, and `--at` over all guests to 45 ms. The first run was on a noisier machine (`--version` took 63 ms then, and 6 ms
afterwards), so not all of that gain is real.

What is left is `status` and `doctor`, at 125 ms for one guest and about 170 ms for 256. They wait for one round of a settled guest, and that wait is what makes a dead agent
show at once. `mark --all` took 0.6 to 1.1 s with 256 agents resynchronizing on the tool's own core, and 44 ms with none running.

## What outlasts a daemon

Three entries in the folder of regions carry the log across a daemon's death. A reboot of the host loses them.

| entry | why |
|---|---|
| `last-seen` | The next daemon learns from it which guests stopped or rebooted meanwhile |
| `unlogged` | It has each guest's newest 128 events that still wait for the disk. The next daemon logs them |
| `events`, a link | The tool finds the logs through it. If it cannot, it lists the four dropouts that each region holds, says so, and exits 3 |

## Capture

The agent could have written the pcap itself. That would have put libpcap in every agent, and had a root process write
files where a caller says. It hands the messages over its control socket, and keeps them only for five seconds after
somebody last asked. In one run an agent took 7.2 MB before a 3 s capture and 9.7 MB at its peak; 3,087 exchanges were
captured and none missed.

tshark 4.0 prints the whole nanoseconds of a correction field unsigned, so −1 µs appears as 18446744073709550616. The
bytes are right, and the test converts it.
