# The judge took a machine that woke the guests on time for a herd

**Found by** two live runs in full test runs, while other tests ran on the machine's other cores.

**How it showed.** After an outage of the daemon, [crowding](../checker.md#the-rules-in-force) rose from 8.0 to 23.6 in ferrowind-shared.toml, on seed 1411768155, and from 1.8 to 6.3 beside real-time loops, on seed 1907098789. No guest left SYNCED for it.

**Cause.** The judge read when rounds started, which the machine decides, and not when they were due, which the agent does. The places of 24 guests lie within 400 µs, so they are as crowded as can be when they wake on time. Any delay scatters them.
On a quiet machine the first seed gives a crowding of 41 before the outage and 43 after it. So the failed run's 23.6 was not high: its 8.0 was low.

Neither failed run had kept its rounds. A load that ends at the outage gave the same failure at the first try, from 14.4 to 36.0, and we recorded both times:

| rounds within 500 µs after each round | the second before the outage | the second after it |
|---|---|---|
| by when they started | 1.6 | 4.5 |
| by when they were due | 11.5 | 10.8 |

Beside real-time loops the first figure is 0.4 to 0.8, and the second 7 to 8.5, on both sides of the outage.

**Fix.** The simulator records when each agent asked to be woken. Two conditions of a herd, that bunches have doubled and that four guests have moved, must now hold for those times too. A move within one group of places does not count there, since a new daemon deals out the places again.

Those times are exact to a few microseconds, so the judge now also sees guests that give up their places for a common one. That was a herd which it had missed: 24 agents with such a planted defect passed the old judge.

| other rounds due within 8 µs after each round, after a fault; the limit is 1.5 | |
|---|---|
| 24 or 256 guests under six kinds of load, live | 0.15 at most |
| 2,598 faults in virtual time | 0.35 at most |
| 12 agents with the planted defect, live | 5.5 |

**Guests that hurry.** With both `--random-paths` and `--random-faults`, 4 of 100 virtual hosts were still accused. A dump of one showed every guest in a place of its own, 16 µs from its neighbours, on both sides of the fault.
Before it they had hurried, on any of four phases of the period, and the judge took the commonest for their place. After it they kept to one, and so seemed to have moved and gathered.

Taking the place from earlier, unhurried rounds cured none of the four. Leaving out a guest that hurried cured all, but a second reader showed that it hid a real herd. To allow such a guest any of the four phases hid herds too, since those cover three quarters of the period.
A second dump showed that these guests had no phase on either side. Each unanswered round moves the next, and after the fault they all moved in step, 16 µs apart. So a guest that hurried, and had no place, has now moved unless its later rounds keep 12 µs from all others.
In the one host that this left, all guests had shifted by 720 µs at a power loss, and were as far apart as before. A shift that guests share is now no move.

**Tests.** `Herd.NorAreGuestsThatTheMachineNoLongerWakesLate`, `Herd.GuestsThatHurriedMayGatherNoCloserThanTheirPlacesLie` and `Herd.GuestsThatCloseUpFromAdjacentPlacesAreOne`, in tests/sim/judge/conduct_test.cpp, the defect `falls_into_step` in tests/sim/planted, and `test_guests_that_stop_hurrying_together_are_no_herd`.
