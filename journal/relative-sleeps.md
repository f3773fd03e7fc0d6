# Loops that sleep for their deadline less now

## The problem

`cotime run` moved only absolute sleeps and timers. But C++'s `sleep_until` reads the clock and makes a relative sleep, and Rust programs do the same by hand. In trials made beforehand, two such loops stayed 228 to 341 µs apart.
The program has an exact deadline, and the library can get it back: it is the thread's last reading of `CLOCK_MONOTONIC`, plus the sleep's length.

## The options

| option | what goes wrong |
|---|---|
| Count every relative sleep from the last reading, as the trial did | A thread that reads the clock, works for 5 ms and then sleeps for 1 ms does not sleep at all |
| Give every such sum to the detectors of absolute sleeps | A loop that sleeps for "the period less my work" wavers as a servo does, and would end all steps of the run's clock. Lost on paper |
| Pass on only the sums that lie on an exact series | The detector of steering would never see a servo's corrections, and each new series would step the clock. Lost on paper |
| Wait for an exact series, and then treat all of the thread's sleeps as absolute | Built first. See the wrong guess below |
| **Wait for an exact series, let the detectors see every later sum, and move only the ticks** | Chosen. A pulse's end is as late as the kernel wakes it |

The first stage runs without the flag too, where it changes no sleep and gives the report its hint. It wants five equal periods, in sleeps whose lengths differ, since a clock that counts in steps of 10 ns gives two equal ones by chance.
A tick's sleep can still be shorter than the program asked, by the time since its reading. So the flag stays off by default.

After a signal, C++ and Rust sleep again for what is left, with no new reading. The library remembers what it said was left, and gives a sleep of that length the same deadline.

## A wrong guess

We expected a driver's fixed sleep within the loop to be safe, because its sum wanders. But a loop that spins wakes at nearly the same nanosecond of each period. A reading just after the tick, plus a fixed length, then repeats exactly and passes for a pulse.
On scripted time a sleep of 100 µs was cut short from the ninth tick on. That is why only ticks are moved.

## Not done

Deadlines on the calendar, as with `system_clock`, are not moved, for [the same reason](unchanged-programs.md#not-done) as absolute ones. Neither are waits on a condition variable, nor lengths that are rounded to microseconds.
