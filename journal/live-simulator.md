# The live simulator: load, cores and what went wrong

Figures are single runs on a 32-vCPU cloud VM that was busy with builds on its other cores, so they show direction
more than size.

## Neighbours that really cost 4 µs

The scenario asks for a wait, and the neighbours can only write messages.

| sender's rule | median measured wait, 4,000 ns asked |
|---|---|
| keep the daemon's published backlog at wait / 250 ns | 3,135 ns |
| the same, with its aim trimmed by the wait that requests really met | 4,223 ns |
| trimmed, on 2 cores, written by each agent's injector just before its exchange | 4,095 to 4,223 ns |

The guess that backlog × 250 ns is the wait was wrong by a fifth. The likely cause is that the queue drains while
the backlog crosses to the sender and its messages cross back; we did not measure that apart. The daemon's injector
now times each request's wait and nudges the aim. The report's figure is another measurement, the correction field
that the agents received, rounded up to 3%.

A daemon that sleeps leaves its backlog standing, at zero or not. Senders that went on topping it up had it wake to a
full ring, and ferrowind.toml measured 6,015 ns. Pausing at a backlog of zero gave 5,503; pausing whenever it does not
move gave 4,607.

With both paths, a ring request also waits for other guests' lanes, which go first, and the more cores the more of
those overlap. On 12 cores the wait was 10,239 and 10,495 ns while the trim could at most halve the aim. Letting it go down
to one message gave 6,527 and 6,655. The rest is the daemon's own order of service, which no sender can take back.

A sender needs a core. On two cores it would share one with the agents, and so be off the CPU exactly when an agent
sends, with the queue empty 4 µs later. We did not build that, and let the victim's injector stand in there.

## Which core

The first rule gave the daemon a free core, and left everything to the kernel when other runs had taken them. With
three runs started together on six cores, one never reached SYNCED in 2 s, with its daemon at 38% of a core and its
two agents at 51%: the picture of agents spinning on the core that their daemon needs. We did not find out how that
run had lost its reservation. So a run pinned its daemon, to the least reserved core, and kept its agents off
that core. Three runs on two cores then all reached SYNCED in 151 to 165 ms. One core cannot work, and is refused.
That also hid whatever goes wrong only with an unpinned daemon, which is what users get, so pinning is now the scenario's choice.

That failure also showed a fault of the product's: a clock that is first set from a stalled sample overshot by 1.3 ms
on its way in. Live random faults on two cores showed it again, at 4.4 ms, and showed that a guest which had scribbled
on its own region could not boot while the daemon was down. Starved cores find what quiet ones do not.

## Actuators

Four guests at 1 kHz on six cores: p99 lateness was 2.9 and 3.1 ms when the actuators floated among agents and readers,
and 0.87 and 1.2 ms with a core each. The median was 29 to 44 ns either way, and the clocks' part of the skew 39 to
54 ns. So this figure measures the machine's scheduler, and the report keeps the two parts apart. Firing is off by
default: a waiting thread wakes every 600 µs, and 24 guests firing at 10 Hz on four cores had a median of 51 µs.

## Judging in the readers

One plan sent every reading to a single judge, which would have met two million a second and had to merge them across
stopped processes. Instead each reader judges its own readings into a log in shared memory that outlives SIGKILL, and
order across threads is one shared maximum for each guest. Only the second was built.

## Booting a full host

1,024 guests took 12.3 s to boot, a pause that was due at 7 s came after the scenario's end, and the run still said that
every promise held. A run that falls a second behind now fails. Keeping the per-guest mappings out of forked children,
and setting up the readers' logs in the child, brought the boot to 5.6 s. We had expected far more: `fork` still took
5.6 ms a call under `strace`, and we have not found why.

## Planted defects

A clock that steps back 1 ns inside the page cannot be seen by reads that are 60 ns apart, so that defect is planted
where it can show, in the value that the library returns. Dropping the correction field breaks no bound, because the
interval just gets wider; the promise that catches it is recovery. An ignored marker is hidden by the daemon's published
time, so its scenario kills the daemon first. A skipped flush has to be in both programs, or the honest copy hides it.
That step back needs two reads within 250 ns. When the readers began to ask for `cotime_synced_until` after each one,
the checker went blind to it, and only the planted defect told us. They now ask at every sixteenth.
