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
| Run `src/sync` beside the agent | A fault in the proof would excuse itself |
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
  delay that no exchange escapes ([design-review.md](design-review.md) says why). At its first value, 1 µs, it found a real defect at 720 ns; see [virtual-time.md](virtual-time.md).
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
