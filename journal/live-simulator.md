# The live simulator: load, cores and what went wrong

Figures are single runs on a 32-vCPU cloud VM that was busy with builds on its other cores, so they show direction
more than size.

## How the faults are made

The daemon and the agent have named *fault points* in their code. These do nothing unless `--fault-module` loads the simulator's *injector*.
The injector only spends time there. It never hands the programs a number, or touches a timestamp. It also notes each round and each completed exchange for the checker.
The simulator is the hypervisor too: before a guest boots, it writes what it vouches for into that guest's region.

| fault | how |
|---|---|
| oscillators, `frequency`, `reference` | each guest's counter is a file of straight lines over the TSC, made before second 0 |
| hidden `delay` | the agent spins between its stamp and the queue, so no other guest is held up |
| queue `delay`, `messages` | the daemon's injector sets the message aside, and hands it back later, twice or never |
| `stall` | the thread sleeps at a random fault point. Scope `"guest"` also sends SIGSTOP to the applications |
| `neighbours` | a process of the guest writes real messages into the ring, and each takes 250 ns to serve. The sender's pace follows the wait that requests really meet. The daemon serves lanes before a crowded ring, so with both paths and many cores the wait can exceed what was asked; the report gives the real one |
| `pause` | SIGSTOP. Once every thread has stopped, the counter is frozen or moved. The marker is raised last, as after a restore. A frozen agent then finishes its sleep, as in a VM. One with no marker lasts its full length even if it starts late |
| `kill`, `hang` | SIGKILL or SIGSTOP. A reboot also loses the clock page and starts another counter |
| `file` | the real file is unlinked, copied over or cut. A remount needs privilege, so its folder is swapped for an empty one. Within 50 ms of a new region appearing, the simulator vouches in it |
| `load` | real threads that spin. See [a full host](simulating-a-full-host.md) |
| `quota` | the simulator reads the group's CPU time every 5 ms. Once the share is used, it stops the group until the period ends. What it overdrew comes out of later periods, up to 20 ms. The CPU time of `--app` is not counted |
| `gaps` | SIGSTOP and SIGCONT at drawn times. The built-in readers read on. For `"vcpu"`, a timer's signal puts one actuator thread to sleep, at whatever instruction it has reached |
| `rogue` | a process of the guest, with the same mappings as its agent |
| `disk`, `power_loss` | a layer under SQLite that delays or fails operations, and remembers what was flushed |

The report counts each stall, delay and message as it is injected, and each pause or kill as it strikes. Signalling a process tree takes a few tenths of a millisecond
for each guest, so a fault that strikes a crowd is late for the last of them. The report gives the real lengths, and the checker goes by them. It also says how late the faults were, and what rates of readings and firings were reached.

A live counter is a table of straight segments, 3 ms long in a short run and up to 1/65,536 of a long one. On a shared oscillator they all lie on one line. A `frequency` or `reference` event
takes effect up to two segments late. A pause's `step_ppm` is exact: the table is rewritten while the guest is stopped.

## The built-in readers

Each guest has three reader threads in two processes, which use `libcotime.so` as any application does. They share
`reads_per_s`, and read in batches at random moments. A guest gets a batch about every 4 ms, or less often when
there are more than 13 guests for each shared core; a spell outside SYNCED that is shorter than this gap may be missed.

If the simulator runs as root, the reader that is alone in its process runs as `nobody`, and so is an [observer](../docs/internals/clock-page.md#members-and-observers). It is held to every reading of the two members. They are held to its SYNCED readings, if markers have dates.

Each reader also asks `cotime_synced_until` at every sixteenth reading, and holds the clock to the answer.

In a guest that any `file` event strikes, one reader is *confined*: the one that is alone in its process. It can open no file, so it cannot follow the clock to a new page. Its readings must still be honest and in order. The other two say whether the guest is SYNCED.

Two moments are never left to chance. After a pause the readers run first, and the agent is held back until one has
read, for at most 10 ms; that time counts against recovery. When an agent stalls while it publishes, its readers are
woken to read through the stall.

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

### The rule in force

The simulator stays within the CPU affinity that it inherits, so `taskset` chooses its cores. The table is for a host that is not [full](simulating-a-full-host.md).

| who | gets |
|---|---|
| the daemon's responders | with `pin_daemon` there is one, on a core where none of the agents runs; otherwise they share the rest |
| neighbours and rogues | one, if there are four or more |
| actuators | one for each thread, if that leaves one for the daemon, one for the agents, and one more for every 16 guests; otherwise they take the shared cores in turn |
| agents and readers | the rest; about one core serves 24 guests |

With no core for the neighbours, each agent's injector writes their messages just before its own exchange. The wait
in the ring is then as real, but the ring is idle between exchanges.

Runs at the same time avoid each other's reserved cores while there are others. Guests boot one after another, at a
few milliseconds each, so leave a large host some seconds before its first pause or kill.

## Actuators

Four guests at 1 kHz on six cores: p99 lateness was 2.9 and 3.1 ms when the actuators floated among agents and readers,
and 0.87 and 1.2 ms with a core each. The median was 29 to 44 ns either way, and the clocks' part of the skew 39 to
54 ns. So this figure measures the machine's scheduler, and the report keeps the two parts apart. Firing is off by
default: a waiting thread wakes every 600 µs, and 24 guests firing at 10 Hz on four cores had a median of 51 µs.

A guest with `fires_per_s` waits for its deadlines on a `cotime_cycle`, with one thread or two (`fire_threads`). Each thread stands for one vCPU, and is tied to a core.
At rates up to 1 kHz it takes real-time priority if that is allowed, except on a full host. The report says [how often two guests fired apart](checker.md#actuators).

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

## What it leaves behind

Only `--out`. Regions, counters and disks lie in a private folder in `/dev/shm`, of about 1 MiB for each guest. A run
is two processes, and either cleans up if the other is killed. If both get SIGKILL at once, the kernel kills the
programs that they started, and the next run removes the folder; only descendants of `--app` may then survive.
