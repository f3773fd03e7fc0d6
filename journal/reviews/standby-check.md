# An independent check of the standby

The simulator and the stepped histories were written with the standby's design in mind. This check began from the manual, and shares only a mock clock with them.
Its programs are in [experiments/standby_check](../../experiments/standby_check). Repeat it before a release:

    cd experiments/standby_check
    ./strike.py BUILD LAST_RELEASE TOOLS /dev/shm/run1 --reference tai --seed 1 --everything
    ./check.py /dev/shm/run1
    unshare --mount ./mishaps.py BUILD LAST_RELEASE TOOLS /dev/shm/mishaps

The first two arguments are build folders, and `TOOLS` is any folder in which to compile the recorder. It needs root, and two cores or more.

## What ran

The real daemon and standby served four guests, which were processes: an own and a shared oscillator, each under an agent of 0.8.0 and one of 0.7.0. On `tai` all four count as own.
Each guest had two applications, one on each release's library, and each core had a busy loop too. An application waited for a cycle of 2 ms on TAI. At each tick it took a reading, a stamp, a translation and `cotime_synced_until`, and it converted the stamp a second later.

In a *mild* run only one of the two was away at a time, by SIGKILL, SIGTERM or SIGSTOP, for 10 µs to 3 s. Meanwhile guests were paused and marked, and agents saved and were killed.
A *harsh* run added the loss of both, steps of 5 µs to 20 ms in the mock system clock during an absence, and a restart with another reference or limit while the standby was stopped.

| the manual promises | the check |
|---|---|
| order | No reading is below an earlier one of either application, in its epoch |
| slewing | Two SYNCED readings differ by the true time between them, to 500 ppm |
| true bounds | Each bounded reading, stamp and translation fits between two readings of the truth. A step excuses 20 ms, counted for a reference from when either process runs again. It excuses no stamp that is converted later than that |
| ticks | None is over 1 µs early or off its schedule, and each is given out or counted as missed |
| `cotime_synced_until` | SYNCED lasts that long, unless a disruption comes |
| one failure costs nothing, and SYNCED returns in 3 s | Every lapse is listed, unless it is within 3 s of that guest's pause or of a harsh fault. Beside it are the stalls that a real-time thread on each core saw |
| durable calibration | A restarted agent has the acknowledged version |

Four faults that were planted in a record were each caught: a reading 1.5 µs late, one that went back, an early end of SYNCED and an early tick.

## Results

| | mild, raw | mild, tai | harsh, raw | harsh, tai |
|---|---|---|---|---|
| runs, of 60 to 90 s | 2 | 2 | 3 | 3 |
| kills and terminations | 113 | 131 | 66 | 102 |
| stops | 618 | 820 | 311 | 439 |
| losses of both | 0 | 0 | 12 | 20 |
| steps | 0 | 0 | 22 | 28 |
| other settings | 0 | 0 | 6 | 6 |
| pauses | 20 | 29 | 26 | 32 |
| agents' crashes | 34 | 23 | 6 | 22 |
| acknowledged saves | 25 | 18 | 3 | 16 |
| readings, each with a stamp and a tick | 603,104 | 589,773 | 736,615 | 747,688 |
| trusted ticks | 602,671 | 589,024 | 154,661 | 615,272 |
| **broken promises** | 0 | 0 | 0 | 0 |
| **lapses that the checker listed** | 0 | 17 | 0 | 0 |

Each run had two or three cores. After a step, a reading was outside its bound for under 4 ms once either process ran, and a translation for under 7 ms. No stamp that was converted later was.

All of those lapses came in one run, at a load average of over 600, and at three moments while only the standby served. The checker counts each once for each application and kind of call.

| what lapsed | cause |
|---|---|
| Everything in one guest, for up to 371 ms | The agent had been killed, and its log shows that the next took over 0.4 s to start. That is beyond the margin on `tai` |
| One guest's translations, for 22 ms, with a bound just over 1 µs | The machine stalled. For 0.4 s before, threads of priority 99 on all three cores were hardly ever on time, and up to 39 ms late |
| The later translation of four stamps, in two guests | The machine stalled, by 18, 36 and 45 ms on the three cores. The limit is 20 ms between two looks |

One further run ended when a new standby [was refused its dead predecessor's place](../bugs/dead-standby-keeps-its-place.md), which is fixed.
Two more ended in the same second, when a daemon and a standby were not ready within 5 s and had logged nothing. The machine's load average was then about 600, from other work. That is the likely cause, but it was not proved, and those records were not judged.

## An operator's mishaps

Each loss was tried beside a running daemon, and with the standby alone. The daemon was then killed, to see whether the standby really served.

| mishap | what happened |
|---|---|
| `daemon.sock` is deleted, alone or with its folder | The standby [heard of no more guests](../bugs/new-socket-ends-the-briefing.md). That is fixed |
| `daemon.notes` is deleted, cut or zeroed, or the folder is deleted, moved or mounted over | The standby is [hidden or gone](../bugs/lost-notes-hide-the-standby.md) until the daemon restarts. That is open |
| The folder is lost while only the standby runs | Guests have new regions, and wait for a daemon, as the manual says |
| The ring is replaced; `provision --remove`; `mode = "poll"` with `cpu` | The standby served |
| The sleep hook | Bounds were taken away, and came back only with a daemon, as the manual says |
| The standby may open only 9 files, or runs as another user | It logs the cause, and `status` says `absent` |
| A daemon of 0.7.0 starts | The standby stands down, and returns with a daemon of 0.8.0. `status` says `unused` meanwhile, since that daemon was run by hand and made new notes |

`status`, `top`, `doctor`, the metrics, `events` and `audit` were read through a hang, a crash with a guest's pause in it, a stopped standby and the loss of both. Each agreed with what had been done.

## What it does not show

- No guest was a VM, and no counter really jumped under its marker.
- After a step, the steering limit is suspended for 10 s or more. So the rest of a harsh run checks the bounds of TAI and its ticks, but not that they stay SYNCED.
- Three runs on `tai` were void. The mock clock had not been given to `cotime mark`, which dates a marker by the reference, so paused guests leapt 110 days ahead. Their bounds stayed true.
