# The checker: judge every reading where it is taken

## The problem

A ferrowind.toml run takes about 90 million readings. Readers are killed with SIGKILL, and whether a wrong reading or a lapse is excused depends on
when faults really landed, which is known only afterwards.

## Options

| option | outcome |
|---|---|
| Send each reading through a queue to one supervisor | The live runner's first plan, dropped before it was measured. It needs 2 million 48-byte records a second, and a full queue must either stall a reader or lose readings |
| Each reader judges its own readings into plain shared memory, and a final pass applies the excuses | Chosen. The only shared word is the guest's highest time |

The reader knows nothing of the scenario. It keeps breaches as *episodes* (first time, last time, count, worst), and the final pass excuses an episode only if all of it
lies inside an excuse. When a list is full, its last episode grows, which makes it harder to excuse and never easier.

## Things that needed a definition

- **Rate.** Neighbouring readings cannot show it: 600 ppm over 10 µs is 6 ns, and a bracket is 40 to 150 ns. The condition for a pair of readings splits into a term for
  each, so one running minimum and one running maximum check all pairs of a stretch in constant time.
- **A step.** A legal slew may run millions of times too fast, so no rate limit tells it from a step. We call it a step if over half of a correction passes in 100 µs.
- **Overshoot.** Any error crosses zero sooner or later in holdover. So only a correction of over 10 µs is watched, and only until 100 ms after it arrives.
- **"No clean sample".** It is worked out from the scenario and never from what the agent says, or an agent that gave up would excuse itself. The line is 1.3 µs of hidden
  delay that no exchange escapes ([design-review.md](design-review.md) says why). At its first value, 1 µs, it found a real defect at 720 ns; see [virtual-time.md](virtual-time.md).
- **Herd.** "Spread as before" is the number of rounds that start within 500 µs after each round, against the same figure before the fault. A fixed limit would fail the
  daemon's windows, which bunch the guests on purpose.

## Wrong guesses

- **Calibration was first too lenient.** It gave a guest with a damaged disk 3 s to fetch the host's copy, and excused a save made during a daemon outage. The store never
  acknowledges without both copies, so both allowances went. Only harm to both copies excuses a loss.
- **Overshoot was first too strict.** In one of 100 random hosts a guest was paused for 15 s, with its counter running, in the middle of a slew. The slew ended unseen, the oscillator
  wandered, and the first reading afterwards was 614 ns past zero. That is holdover, not overshoot. After a gap in the readings the envelope's wander is now allowed, and a slew that
  ran on through the gap is still caught.
- **Plots used the near end of every wide bracket.** In holdover that painted the whole area between zero and the true error. A wide bracket is now plotted only if it shows a breach, or an error that dwarfs it.
- **We assumed that the TOML library bounds its own recursion.** It does for brackets. A key of 400,000 dotted parts, well inside the 1 MiB limit, crashed it, so dots in a line are limited first.
