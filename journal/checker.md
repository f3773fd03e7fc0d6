# The checker: judge every reading where it is taken

## The problem

A ferrowind.toml run takes about 90 million readings. Readers are killed with SIGKILL, and what a wrong reading or a lapse is put down to depends on
when faults really landed, which is known only afterwards.

## Options

| option | outcome |
|---|---|
| Send each reading through a queue to one supervisor | The live runner's first plan, dropped before it was measured. It needs 2 million 48-byte records a second, and a full queue must either stall a reader or lose readings |
| Each reader judges its own readings into plain shared memory, and a final pass sets them against the faults | Chosen. The only shared word is the guest's highest time |

The reader knows nothing of the scenario. It keeps breaches as *episodes* (first time, last time, count, worst), and the final pass drops an episode only
if no promise covers it, as in a rogue. When a list is full, its last episode grows, so no wrong reading goes uncounted.

## The first checker flattered

It excused whatever the scenario made hard, and each excuse hid something.

| excuse | what it hid | now |
|---|---|---|
| wrong readings for 3 s after a broken assumption | 3,006 readings 500 ms off, under "Every promise held" | they fail the run, and the breach names the assumption |
| dropouts in a long outage, or with no clean sample | "dropouts 0" for a guest that was SYNCED 23% of the time, while the agents counted 44 | all count, by cause, beside the time outside SYNCED |
| each fault restarted the 3 s | a guest that could never sync passed, given a 1 ms hang every 2.9 s | the chances within one spell add up |
| firings were judged by the guest's own clock | an actuator 500 ms late was "honest" | they are set against the truth too |
| a vmclock page, a pinned daemon and one user, always | faults that only the default set-up has | the default set-up is the simulator's default |

## Which dropouts were avoidable

Counting every dropout makes the figure honest, and useless for tuning: a 6 s outage on an own oscillator must cost one. So the checker asks what could have been proved.

| option | outcome |
|---|---|
| Reckon from the scenario, as for "no clean sample" | It knows nothing of the machine's own round trip, of stolen time, or of which exchanges happened to be clean. Its answer is a threshold to argue about |
| Run `src/servo/sync` beside the agent | A fault in the proof would excuse itself |
| Try every pair of exchanges at each dropout | Over a million pairs for 12 s at 128 Hz, and no limit at all on a shared oscillator |
| Keep the convex hulls of past limits | Chosen. It is one pass, with a binary search for each burst, and still uses every pair |

The envelope's ramp seems to spoil the hull, since a pair's slack grows with its span. Subtracting ramp × x² / 2 from every limit puts that slack into the points, and the best pair is a tangent again.
A unit test holds it to the closed form: 10 s of 400 ns round trips prove 900 ns for 1.18 s more, and 5 s on a shared oscillator for 8.75 s.

The agent hands each completed exchange to the injector, which keeps only a burst's best limit on each side: 48 bytes a round. That took the limit on a virtual host from 200 to 50 million rounds.

The first run found what it was built for. On 20 virtual hosts, 68 of ferrowind.toml's 440 dropouts came while 900 ns was still proved, because the clock sat over 100 ns from the interval's middle. On slow-path.toml,
866 of 1,314 came within 2 s of entering.

An agent that makes few exchanges has little proved, and so few avoidable dropouts. That is why the figure never stands alone, and why a free guest that makes no exchange is still held to the 3 s.

## Ten times the events

Two things walked all events for each event: the draws, at every start and end, and the reckoning of clean samples, at every step. The judge also searched lists from their beginnings. Both now sweep the events in
force with a heap, and every question about time is a binary search in a set of spans. CPU seconds for 400 and then 4,000 events, ten a second, with two guests:

| event | before | after |
|---|---|---|
| `delay` | 0.06, 1.89 | 0.06, 0.61 |
| `neighbours` | 0.06, 1.20 | 0.06, 0.45 |
| `kill`, repeated 2,000 and 20,000 times | 0.17, 3.06 | 0.19, 1.86 |

## Things that needed a definition

- **Rate.** Neighbouring readings cannot show it: 600 ppm over 10 µs is 6 ns, and a bracket is 40 to 150 ns. The condition for a pair of readings splits into a term for
  each, so one running minimum and one running maximum check all pairs of a stretch in constant time.
- **A step.** A legal slew may run millions of times too fast, so no rate limit tells it from a step. We call it a step if over half of a correction passes in 100 µs.
- **Overshoot.** Any error crosses zero sooner or later in holdover. So only a correction of over 10 µs is watched, and only until 100 ms after it arrives.
- **"No clean sample".** It is worked out from the scenario and never from what the agent says, or an agent that gave up would excuse itself. It now only names a cause and stops the 3 s, and exchanges that prove enough overrule it. The line is 1.3 µs of hidden
  delay that no exchange escapes ([design-review.md](reviews/design-review.md) says why). At its first value, 1 µs, it found a real defect at 720 ns; see [virtual-time.md](virtual-time.md).
- **Standing still.** It used to be allowed in any unbounded reading. Now it is allowed only from a disruption to the next bound. A guest that nobody vouches for gets no marker, so its clock stands still with
  its counter; it is allowed one such reading for each freeze that really happened.
- **Whose calibration.** A record names no owner. It is known by its frequency, and, since two counters may be close, by no two guests ever measuring the very same value.
- **When to mark.** At the end of a pause, as a restore hook must. Marking at its start is kinder to the clock, and would have tested the easy case.
- **Herd.** "Spread as before" is the number of rounds that start within 500 µs after each round, against the same figure before the fault. A fixed limit would fail the
  daemon's windows, which bunch the guests on purpose.

## Wrong guesses

- **We took `reads_per_s = 1` for a fault in the judge.** Readers that look once in 3 s cannot date a recovery either way, so judging by the near end would only have flattered. They now read at least once in each batch.
- **We thought that only the scenario could make things worse.** In a live run of slow-path.toml this machine's median round trip fell from 2,400 to 2,060 ns for three seconds. Guests rightly entered SYNCED,
  dropped out as it rose to 2,300, and were accused of entering too soon. A live run now looks at the measured round trip too. Virtual time does not, since there a lucky spell is just what an agent must not trust.
- **The neighbours were right only for a daemon that never sleeps.** A sleeping one shows no backlog, so they filled the whole ring, and a wait of 4 µs was measured as 6.2.
- **Calibration was first too lenient.** It gave a guest with a damaged disk 3 s to fetch the host's copy, and excused a save made during a daemon outage. The store never
  acknowledges without both copies, so both allowances went. Only harm to both copies excuses a loss.
- **Overshoot was first too strict.** In one of 100 random hosts a guest was paused for 15 s, with its counter running, in the middle of a slew. The slew ended unseen, the oscillator
  wandered, and the first reading afterwards was 614 ns past zero. That is holdover, not overshoot. After a gap in the readings the envelope's wander is now allowed, and a slew that
  ran on through the gap is still caught.
- **Plots used the near end of every wide bracket.** In holdover that painted the whole area between zero and the true error. A wide bracket is now plotted only if it shows a breach, or an error that dwarfs it.
- **We assumed that the TOML library bounds its own recursion.** It does for brackets. A key of 400,000 dotted parts, well inside the 1 MiB limit, crashed it, so dots in a line are limited first.

## The rules in force

The simulator reads the reference just before and just after each reading. The true time lies between those two, in the reading's *bracket*.

- A *breach* is a broken promise. It must hold even at the end of the bracket that is nearer to the reading. So the checker never accuses falsely.
- The true error is measured from the farther end, and only in brackets up to 150 ns wide. So the figures never flatter.
- Quantiles are rounded up, by at most 3%.
- A *rogue* is a guest that a scenario makes misbehave. No promise covers it until it reboots.

| key in `promises` | broken when |
|---|---|
| `never_backwards` | a reading is below one that any thread or process of the guest had already returned, or is UNSYNCED after the boot's first sync. See [lost files](judging-lost-files.md#the-rules-in-force) |
| `slews_only` | between any two readings of a SYNCED stretch the rate is more than 500 ppm off; the clock runs below half speed; or over half of a correction of more than 100 µs passes within 100 µs. A reader that was away when the clock was set, or when a hold ended, may see only the end of a slew, so it judges steps from 200 µs after its return. [After a disruption](#after-a-disruption) other rules apply |
| `synced_within_1us` | a SYNCED reading has a bound above 1 µs, or the truth is outside its bound |
| `holdover_honest` | the truth is outside a HOLDOVER reading's bound, or a guest that nobody vouches for gives any bound |
| `no_overshoot` | an error of over 10 µs is corrected and then crosses zero by more than 250 ns, up to 100 ms after it first comes within 1 µs. See [overshoot](#overshoot) |
| `recovery_3s` | a guest stays outside SYNCED for over 3 s in which it could have entered. See [recovery](#recovery) |
| `no_herd` | in any 100 ms a guest starts more than 4 times the rounds of 128 Hz, or of its own rate if that is higher, plus 8; or, from 100 ms after a fault that 4 or more guests share, rounds are over twice as crowded as before it and as random phases would be, their bunches have doubled in size, and 4 or more guests have left their earlier phases. The last two must also hold for the times at which the rounds were *due*, since the machine decides how much later an agent wakes. A guest that hurried, with no phase for half of its rounds, has moved unless most of its later rounds are due 12 µs or more from any other, as in the timetable. A shift that guests share is no move, so this rule needs over 4 guests. Each side of the fault is read for a second, or until it has 256 rounds. Where another fault or the run's end leaves fewer, or where the mean bunch in such a longer span has under 4 and may be chance, the spread is *not judged*, and counted. Crowding looks at 500 µs, which has room for 32 places. So it is also a herd if bunches of rounds that are due within 8 µs have doubled, and the mean one has 4 or more |
| `calibration_durable` | a save, a look or an agent's start finds an older version than was acknowledged, or the same version with other values, though a copy was unharmed; or a record is another guest's, or over 10 ppm from any frequency that the guest's counter has had |
| `firing_honest` | a tick is given early, by the clock or in truth; twice; out of order; while another thread holds one; with the wrong one of ON_TIME and LATE for a tolerance of 50 µs; or with either while the clock is truly over 50 µs off |
| `translation_honest` | the truth is outside the bound of a [UTC or TAI](../docs/reference/utc.md) reading |
| `synced_until_kept` | a reader sees SYNCED end before a time that `cotime_synced_until` gave it, or gets an earlier answer than before, with no disruption or broken assumption between |

### Dropouts

A *dropout* is any time that one of a guest's readers saw it leave SYNCED. It is the report's first figure, but it breaks no promise.
Only a dropout at the guest's own pause or reboot is left out. It must begin between the start of that event and one period plus 20 ms after its end. The next one counts, however soon it comes.

A guest that never returns to SYNCED has no further dropouts. So `outside_synced_ns` stands beside the count. It is all the time that the guest ran without being SYNCED, including the wait after a boot.

Each dropout has the first cause that applies: `lost_file`, `daemon_outage`, `agent_outage`, `no_clean_sample`, `broken_assumption`, `busy_host` (during a `load`, a `quota` or `gaps`) or `other`.
A dropout is *avoidable* if a better agent could have stayed SYNCED. The report gives the first of these reasons that applies:

| reason | meaning |
|---|---|
| `still_proved` | The exchanges that the guest had completed still proved a bound of 900 ns, for a clock in the middle of their interval. The checker works that out by itself, from every pair of exchanges since the last boot, disruption or loss of the region, under the guest's envelope. On a shared oscillator evidence does not age, and lapses `max_unchecked_s` after the last exchange |
| `entered_too_soon` | The guest had entered SYNCED less than 2 s before, and nothing had got worse since: no fault began, no ramp was rising, no round was over 100 ms overdue, and, in a live run, the machine had not slowed. It has slowed if the lower quartile of the last 100 ms of round trips is over 100 ns above that of the second before the entry, for this guest or for most guests; or if this guest's next round is over 20 ms overdue, and it has had none for longer than the margin with which it entered |
| `short_outage` | It came in a daemon or agent outage of up to 400 ms, after a good second. In that second, at least every other round had a round trip under 0.9 µs. Outages count for as long as they really lasted, with 10 ms to spare so that one planned for 400 ms counts |
| `single_failure` | It had no other cause, the guest's next exchange was over 100 ms overdue, and in that wait just one of the daemon and the standby had failed. See [the standby in the simulator](standby-simulated.md) |

While a [broken assumption](#when-a-scenario-breaks-an-assumption) still has its effect, dropouts count but are not called avoidable. The agent must leave SYNCED, and may have widened its envelope.
A reader lists 2,048 spells outside SYNCED. Any further one counts as an avoidable dropout, whatever its cause, and its recovery is not judged.

### Recovery

The 3 s run from when the guest, its agent and the daemon all run. They end at a SYNCED that lasts for 1 s, or until the next fault. Readers that fall silent, or never open the clock, count as outside SYNCED.

Faults may come more often than every 3 s. So within one spell outside SYNCED, the checker also adds up the time in which the guest could have entered. That sum too must stay under 3 s.
It counts the time in which the exchanges proved a margin of 200 ms. It also counts the time in which no fault held the guest, and it lacked only exchanges or CPU.

**Neither a busy host nor a slow machine is an excuse.** A wait of over 3 s with no fault in it is judged, however little was proved. Between faults that come oftener, a stretch counts if the host was busy for half of it. *Busy* means that a `load`, a `quota` or `gaps` were in force, or that exchanges were over 100 ms overdue.

A spell of over 3 s in which too little could be proved is reported as **not judged**. That is so when:

- faults came oftener than every 3 s, and between them exchanges kept coming on an idle host, yet never proved 900 ns;
- nobody vouches for the guest's counter, or its frequency keeps leaving the envelope;
- the scenario leaves no clean path, and the exchanges do not show otherwise.

An exchange is *clean* if it waits at most 1 ms in the host's queues, and has at most 1.3 µs of hidden delay beyond the declared floors. That leaves 700 ns of a 2 µs round trip for the machine, and for the bound to grow.
A path is clean if at least 2% of its exchanges are, unless a rogue is scribbling over it. In virtual time, the main path is also clean while 64 exchanges a second have at most 1.5 µs of hidden delay.

### After a disruption

From a rise of `disruptions` until the next bounded reading, and only there, the clock may stand still or follow the host's time in stairs. It must not get further ahead of the host than it was,
but for 67 µs at each disruption and 500 ppm of the time since its last bounded reading. A marked jump of any size then has 3 s to recover.

With no marker, or one that reaches only a new region, the clock follows its counter. If that puts it ahead, it first gets twice its lead in which to slew back. If that makes the wait for SYNCED longer than 3 s, it is the known bug `undated-leap-takes-twice-its-length`.

### Overshoot

A clock *overshoots* if it passes the true time while it is being corrected. The checker *watches* for that after any error of over 10 µs. These cases have rules of their own:

| case | how it is judged |
|---|---|
| an unbounded reading | It is never an overshoot, since such a clock holds or coasts while the truth passes it. The correction that follows is watched from there |
| a clock that is held ahead after a marker | The truth passes it while it stands, whether or not a reader sees that. The watch then starts at the first bounded reading |
| a disruption | It ends the watch, and starts another if the error is then over 10 µs |
| over 100 ms between two readings | The watch ends if the later error is no more than the default envelope lets a perfect clock wander in that time |
| a crossing between two readings that a freeze or jump came between | It is not promised: the counter carried the clock across, even if `disruptions` did not rise |
| hidden delay that no message escapes | Half of it, beyond the declared floors, is allowed on top of the 250 ns |
| a crossing that begins while no clean sample exists | It is not promised. The clock may be coasting inside a wide bound, with no evidence of where zero is |

`overshoot_ns` is the furthest crossing, whatever its cause. `excused_overshoot_ns` is the furthest past 250 ns that was not promised, by the last three rows or in a rogue.

### When a scenario breaks an assumption

**A wrong reading fails the run, whatever caused it.** The breach then names the assumption that the scenario broke.

| assumption | it is listed | its effect lasts until |
|---|---|---|
| the frequency keeps to the envelope, or is constant on a shared oscillator | wherever the simulated oscillator says otherwise | the guest reboots |
| a freeze or jump of a vouched counter is marked | at each `pause` with `marker = false` | the guest has had 3 s with nothing in its way |
| a declared floor is true | at a wrong reading, if the floor exceeds the injected delay | |
| the system clock keeps to its steering limit, and is not stepped | at a wrong translation | |

Each entry of `broken_assumptions` gives the time until the guest left SYNCED, and how many readings were wrong, for how long and by how much. A run in which none was wrong passes.

### Actuators

With `fires_per_s`, each guest waits for common deadlines. *Scheduler delay* is how late the wait returned by the guest's own clock. *Lateness* is the same in
truth, so it includes the clock's error. *Skew* is the spread from the first guest to the last for one deadline, and is given in total, for the clocks alone and for the
scheduler alone. A wait that spans a pause is judged but not measured.

`firings_apart` is the figure that a plant limits: the share of ticks at which two guests truly fired over 100 µs apart. A tick that either guest missed counts as apart.
It covers every pair of guests with the same rate, and is given for guests with one thread and for guests with two. Ticks count only while both guests run and can trust their clocks.

## Checking the checker

To show that the checker can fail, `tests/sim/planted` plants each of these defects in the product.
The named promise must then break. The build without the defect must pass the same scenario.

| defect | promise that breaks |
|---|---|
| a PI servo that believes every sample | `synced_within_1us` |
| no correction field | `recovery_3s`, since nothing proves 1 µs |
| a 1.2 µs bias | `synced_within_1us` |
| one step back of 1 ns | `never_backwards` |
| an ignored marker | `synced_within_1us` |
| a bound that never grows | `synced_within_1us`, or `holdover_honest` if it stops just above 1 µs |
| a SYNCED clock that is corrected at 2% | `slews_only` |
| a correction that ends 2 µs past zero | `no_overshoot` |
| an agent that hardly sleeps, or gives up its place after an outage | `no_herd` |
| a cycle that wakes 200 µs early and says that the tick is due, gives a tick twice, or swaps two ticks | `firing_honest` |
| a promise of 100 ms more SYNCED than there is | `synced_until_kept` |
| a skipped flush | `calibration_durable` |
| a translation with no rate, or one that a step does not void (in `tests/daemon/utc`) | `translation_honest` |

It also checks by their symbols that guest logic reads no clock of the machine, and that no shipped program holds any
of the simulator.
