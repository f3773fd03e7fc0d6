# A system clock that is back within 3 s

**Superseded in part** by [a faster feed](bugs/system-clock-lags-a-slew-of-the-host.md). The shipped chrony.conf now has `poll -7` and `maxsamples 16`.

## The problem

With the documented refclock line and Debian's defaults, a marked 2 s pause left the guest's system clock wrong for 11 to 47 s, and the
doctor said that all was well: it checked only that samples were delivered.

## What was tried

chronyd 4.3 ran in a guest under QEMU's emulation, fed ten times a second. The table gives the last moment at which the system clock was over
1 µs from cotime's UTC, in seconds after the fault. A nudge is one wrong tick length, which puts the clock 10 to 70 µs off. One run each.

| refclock | `makestep` | 2 s pause | 20 ms pause | set ahead | nudge |
|---|---|---|---|---|---|
| `poll 0` | `1 3` | over 25 | | | |
| `poll 0` | 2 µs, always | 6.6 | | | |
| `poll -3 filter 2` | 2 µs | 1.4 | 1.5 | 1.5 | 1.5 |
| the same, `maxsamples 8` | 2 µs | 1.6 | 1.4 | 1.3 | 1.5 |
| the same, without `maxupdateskew 5` | 2 µs | 1.7 | 1.5 | 1.4 | 1.6 |
| `poll -3 filter 2 maxsamples 8` | 1 ms | 1.5 | 1.4 | 1.6 | 3.6 |
| `poll -3 filter 1 maxsamples 8` | 2 µs | 0.9 | 0.8 | 0.8 | 0.9 |

The rows with `poll -3` had `maxupdateskew 5` unless they say otherwise. In steady state all were within 70 ns, and none stepped.

Two guesses were wrong. `maxsamples` was meant to flush the samples from before the pause, but chronyd's test on runs of residuals drops them
in about six polls anyway. `maxupdateskew` was meant to keep the fit across a pause out of the frequency, and changed nothing that could be
measured. Both were left out, and the shipped `poll -3 filter 1` is back in 0.9 s. The threshold does matter: chronyd slews a small offset away
with a time constant of about a second. It steps about five times for each fault, as its fit passes over the jump.

## Six steps, and one of them back

Those five steps were no mere blemish. A line fitted across a jump first falls short of it and then overshoots, so after a pause of 1 s chronyd set the clock 0.5 to 0.8 s
ahead, and then stepped it back. We had only asked when the clock was right again. Under `-x`, a jump of 200 µs gave the corrections 119, 206, 254, 279, 252 and 200 µs.

| option | why not, or result |
|---|---|
| `maxsamples 1` | chronyd then tracks no frequency, so a counter that is 50 ppm off would be stepped at every poll. Not run |
| `chronyc reset sources` from the agent | the agent may not enter `/run/chrony/` |
| a sample dated before the last, which makes chronyd discard its history | it must come within 250 ms of that one, so the feed would first have to send a false offset. Not run |
| a second refclock that takes only the jump | chronyd moves every source's old samples along with a step, so the jump stays in the first one's history. Not run |
| **`maxjitter 0.000001`** | a source whose fit is that bad is not selected, so nothing happens until the old polls are gone |

In the emulated VM, a pause of 2 s and one of 20 ms each gave one step, forwards. The clock was within 1 µs again after 0.85 and 0.90 s, as before, and never ahead.
A jump of only a few microseconds can still pass for jitter, and be overshot by a fraction of itself.

## What emulation shows

The comparison is made inside the guest, against cotime's UTC. Its bracket and the reading's bound come to about 0.4 µs there, so the
measured 5 to 60 ns prove the system clock within about 0.5 µs of the host's, and no better. The emulated counter does not wander, so this
says nothing about how chronyd tracks a real one; at eight polls a second that should matter little.

## Telling chronyd the host's state

A sample has no field for an error, and chronyd drops one whose leap field says "unsynchronized". Sending that, or nothing, would make the guests of
a host with no time source drift apart from it, which helps nobody. So such a host is fed to a second refclock with a high stratum. A configuration
without that socket goes on as before.

The TAI offset has no field either. chronyd sets the kernel's only from a time zone, so the shipped configuration names one, and the doctor
compares the result with the host's. For the stated error we considered a socket for each decade of error, each with its own `delay`, and an NTP
server in the agent, whose packets do carry a root dispersion. Neither was built. The first makes chronyd change source whenever the host's error crosses
a decade, and with the second chronyd would report that error only by following NTP's timestamps in place of the feed's.
