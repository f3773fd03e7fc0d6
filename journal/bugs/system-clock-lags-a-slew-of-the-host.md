# Through chrony, the guest's system clock is over 1 µs off when the host starts or ends a slew

**Found by** the tester of the connectors, on the programs of 0.4.0.

**How it showed.** The manual promised 1 µs with no condition. With the shipped configuration, a slew of 2 s on the host left the guest's system clock up to 10 µs off at 20 ppm, and 356 µs at 500 ppm, for about 0.7 s at each end.

**Cause.** A change of rate bends chronyd's line, and `maxjitter` makes it wait until all its polls are new.

**Why 1 µs cannot be kept.** The host's time daemon tells nobody before it changes the rate. A follower that learns of a change `r` after a delay `d` is by then `r × d` off.
The kernel allows 500 ppm through `adjtime`, and chronyd's own default is 83,333 ppm. For 1 µs, `d` would have to be 2 ms and 12 µs. The daemon's look alone takes up to 10 ms, and chronyd's selection needs three samples.
Even at 20 ppm, the whole chain would have 50 ms.

| option | verdict |
|---|---|
| No `maxjitter` | chronyd then follows a line across a pause, and overshoots. The samples are still 100 ms apart, which is 2 µs at 20 ppm |
| Feed and poll faster | It shortens the lag, at a price: see below |
| The agent steers the system clock itself | It has the same 10 ms to wait for, and cotime never touches that clock |

**A faster feed.** experiments/feed_rate/compare.py sends a real chronyd the samples of a host that begins to slew. This is the largest error that chronyd then found, in µs, in each of three alternating runs.
It leaves out the age of the daemon's look, which adds up to 10 ms times the slew.

| feed, and `poll` | 2 ppm | 20 ppm | 500 ppm |
|---|---|---|---|
| 10 Hz, -3, as in 0.6.0 | 0.39, 0.50, 0.42 | 7.5, 11.4, 11.3 | 386, 318, 318 |
| 40 Hz, -5 | 0.32, 0.29, 0.28 | 0.86, 0.93, 1.12 | 92, 92, 95 |
| 160 Hz, -7 | 0.12, 0.09, 0.10 | 0.41, 0.45, 0.61 | 19, 20, 21 |

We had guessed that ten times the rate would be needed for 10 ppm. Four times nearly holds 20 ppm, probably because the bend then stays under `maxjitter`, and chronyd does not wait.
But the shipped feed already takes an agent from 0.17 to 0.20% of a core to 0.40 to 0.48%, in three spans of 5 s on a busy VM. At 40 Hz the feed would cost about 1% in every guest, before chronyd's own share, and still not 1 µs at 20 ppm.
A host that needs 1 µs in UTC must keep a steering limit of about 1 ppm anyway, and the shipped rate holds that. So at first it stayed.

**The whole chain at 80 Hz.** We then built it (experiments/feed_rate/80hz.patch), with the real daemon, agent and chronyd on stand-ins for the two kernels' clocks. Each slew lasted 2 s, in three alternating runs.

| feed | worst at 20 ppm, µs | at 500 ppm, µs | agent and chronyd, % of a core |
|---|---|---|---|
| 10 Hz | 7.5, 10.9, 11.0 | 370, 345, 340 | 0.72, 0.78, 0.62 |
| 80 Hz | 1.9, 2.1, 1.9 | 45, 45, 45 | 3.3, 3.2, 3.3 |

That is still over 1 µs at 20 ppm, and 24 guests would take most of a core. It was not adopted.

**40 Hz was adopted,** since a narrower error outranks the CPU. On the whole chain, the case that found this gave 0.8 µs at 20 ppm and 87 µs at 500 ppm, for about 0.2 s at each end.
In an emulated VM the steady error stayed under 140 ns in three runs. A configuration with the old `poll` still works, and lags as before. The test now slews by 100 ppm.
In one run by a tester, the agent took 1.8% of a core in place of 0.8%, and chronyd gave up the source during a stop of 0.4 s.

**Gentle changes.** The tester of the clients measured the whole chain again, with six changes of each size. The worst error was 0.9 µs at 4 ppm, 1.2 at 6, 1.9 at 10 and 2.7 at 20, and it stayed over 1 µs for up to 0.85 s.
So the bug begins below the 10 ppm that the promises assume. chronyd keeps its older polls while the bend is gentle, so we tried `maxsamples`, with four changes each:

| `maxsamples` | worst at 8 ppm, µs | at 20 ppm, µs |
|---|---|---|
| 16 | 1.4 | 2.6 |
| 8 | 1.4 | 2.7 |
| 4 | 1.1 | 2.3 |

None held 1 µs, so the shipped file stayed in 0.7.0, which promised 10 ppm and kept 4.

**On scripted time.** Each live trial took seconds and was noisy, so only one setting had been varied at a time. tests/daemon/utc/scripted_kernel.cpp runs the real chronyd on a scripted kernel, with its real slews and steps, a look that is always 10 ms old, and 50 ns of noise.
Forty changes of rate then take a fraction of a second. For 0.7.0's settings it gave 0.92 µs at 4 ppm, 2.0 at 10 and 3.1 at 20, where the whole chain had given 0.9, 1.9 and 2.7.

| feed period, `poll`, `maxsamples` | steady, µs | 10 ppm, µs | 500 ppm, µs | after 10 s with no feed, worst of 6 seeds, µs |
|---|---|---|---|---|
| 25 ms, -5, 64, as in 0.7.0 | 0.05 | 2.00 | 103 | 0.17 |
| 25 ms, -7, 64 | 0.04 | 1.70 | 80 | |
| 25 ms, -7, 4 | 0.32 | 0.93 | 53 | |
| 16 ms, -6, 6 | 0.13 | 0.75 | 56 | 7.6 |
| 12 ms, -6, 16 | | 0.89 to 0.95 | | |
| **12 ms, -7, 16** | 0.15 | 0.74 | 41 | 2.5 |
| 12 ms, -7, 32 | 0.07 | 0.83 to 0.92 | 41 | 1.4 |
| 8 ms, -7, 64 | 0.06 | 0.68 to 0.87 | 30 | 0.57 |

A `maxsamples` of 3 is unstable, with errors of tens of µs. A lower `maxjitter` or `corrtimeratio` changes nothing. The earlier trials had missed that the feed, the poll and the number of samples each add a delay, so that no one of them is enough.

We chose 12.5 ms, -7 and 16. It still holds 10 ppm if the agent's work stretches the period to 16 ms (0.87 to 0.97 µs on 8 seeds). It doubles the feed's wake-ups, and chronyd holds over worse, though no worse than an own oscillator may wander.
Fewer samples would save the wake-ups, but leave no slack and lose microseconds in each outage. The last row is better at everything, and takes three times the wake-ups beside the guest's controllers.

**A limit** above 10 ppm, by the proof above: any follower is off by the change times its delay. The delay is now under 0.1 s. A program that needs a bound uses libcotime's UTC, whose bound covers a change of rate.

**How long it lasts.** The scripted kernel was run with stretches of 12 s, and a feed that carries the last look forward at its rate, as the agent does. From 20 to 500 ppm, the clock was over 1 µs off for up to 1.0 s with 0.7.0's settings, and 0.8 s with today's.
With `makestep 0.000001 -1` it was 0.14 s at most, and the tests of slews and of a pause in a VM passed, once each.

**A lower threshold for steps** was then run against noise, with four seeds of two minutes each. A cell of steady running has the worst error in µs, and the number of steps.

| `makestep`, µs | noise of 250 ns | 300 ns | 400 ns | over 1 µs after a slew of 20 to 500 ppm, s | steps in slews of 20 ppm |
|---|---|---|---|---|---|
| **2** | 0.79, 0 | 0.95, 0 | 1.27, 0 | 0.76 | 0 |
| 1.5 | | 0.95, 0 | 1.48, 2 | 0.49 | 0 |
| 1.25 | | 0.95, 0 | 1.76, 25 | 0.34 | 39 |
| 1 | 0.79, 0 | 1.32, 15 | 1.70, 140 | 0.11 | 156 |

At 1 µs, noise that the clock rides out today steps it, and takes it over 1 µs. The values between make the same trade with more noise. Each widens the error of a steady clock, and lets noise step it either way, to shorten an error that is under 2 µs by then.
So 2 µs stays. chronyd has only steps and slews, and its shortest slew is fixed at 1 s, so nothing is left to try. The manual says 1 s, where 0.7.0's "about 0.2 s" counted only the time until the step.

**Tests.** In tests/agent/test_chrony.py, `test_the_system_clock_stays_within_1us_when_the_hosts_rate_changes_by_10_ppm`. `test_the_system_clock_stays_within_1us_in_a_faster_slew` is expected to fail, by under 0.1 µs for each ppm and for under 1 s.
`test_the_noise_of_a_slow_path_does_not_step_the_system_clock` guards the threshold.
