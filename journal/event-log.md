# The event log and the capture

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
stopped, and its first round back is good. Logging only changes in the published status would miss exactly these. The
round carries a `lapsed` flag, and one round can give two events. The dropout counter is checked as well, because rounds
are dropped when the services fall behind; such an event gets the cause `unseen` rather than a guess.

## Capture

The agent could have written the pcap itself. That would have put libpcap in every agent, and had a root process write
files where a caller says. It hands the messages over its control socket, and keeps them only for five seconds after
somebody last asked. In one run an agent took 7.2 MB before a 3 s capture and 9.7 MB at its peak; 3,087 exchanges were
captured and none missed.

tshark 4.0 prints the whole nanoseconds of a correction field unsigned, so −1 µs appears as 18446744073709550616. The
bytes are right, and the test converts it.
