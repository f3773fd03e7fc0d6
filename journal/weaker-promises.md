# Where the manual promises less than the customer asked for

The customer asked for five things with no exceptions: within 1 µs, never backwards, honest HOLDOVER, SYNCED within 3 s, and durable calibration.
A reading of the manual of 0.4.0 found 44 places where it promised less. This file sorts them. The numbers are those of that reading.

## Limits of physics, or of what a guest can know

| # | the limit | why no design avoids it |
|---|---|---|
| 1, 2, 25 | Order holds within an epoch. A guest on a host that is over 1 s behind needs consent | Never back, within 1 µs, and within 3 s cannot all hold on such a host. Somebody has to choose |
| 8 | CPUs whose counters differ, and memory that is rolled back unannounced | A reader has only its own CPU's counter, and only its memory |
| 9, 12, 20 | UTC, TAI and the guest's system clock may step. They are bounded against the host's system clock, and a step misleads for 20 ms | They follow a clock that somebody else sets without warning |
| 10, 11 | The clock stands or rises in stairs after a marker, and a stalled agent shows up to 20 µs of a slew at once | With no trusted counter, the host's last time is all there is. A hypervisor can stop the agent between any two instructions |
| 15, 16, 18 | The bound assumes an envelope, a sound reference and an honest host, and that freezes are marked | Between two exchanges nothing is measured |
| 19 | HOLDOVER may be unbounded, and UNSYNCED comes before the first exchange | Any number would be false |
| 22 to 24, 28 | The 3 s count from when all three programs run, and need a round trip under 1.87 µs and two cores at one moment | An exchange proves the time only to half of its round trip. The measured misses had stolen time, or hardly a quick exchange |
| 29 to 31 | Overshoot by half of a hidden one-way delay. Such a delay ends SYNCED, and is not learned if it was always there | Four timestamps cannot tell a one-way delay from an offset |
| 32 | An own oscillator rides out 400 ms, and a frozen pause costs a dropout | Its envelope reaches 1 µs soon after |
| 34 | A good clock does not make a thread punctual | The thread has to have a CPU |
| 41, 42 | Nothing is acknowledged unless both disks take it, and it is gone if both lose it | That is what two copies are |

## Choices, and what has not been tried

| # | the limit | reason |
|---|---|---|
| 27 | After a deleted region, a new vCPU or a withdrawn TSC, no bound returns until a relaunch or a reboot | Nobody can vouch for the counter before that |
| 33 | The rate falls below 128 Hz, and the guest begins the exchange | It saves CPU at the same bound. `sync_hz` sets it back |
| 35 | Stamps must be converted within 2 s. A read can wait 50 ms around a disruption | The page's history is finite, and order needs the wait |
| 36, 37 | 400 hosts have run only in virtual time, and nothing has run on a hardware hypervisor | There was none to run on |
| 39 | The simulator does not judge rogues, or a recovery that nothing could prove | It says "not judged" |
| 40 | Whoever can write the folder of regions can deny service. The metrics have no TLS | That user is the daemon's own |
| 43 | A record is used only on its own host, under its own name | It describes that host's crystal and path |

## Closed

| # | what was closed |
|---|---|
| 3 to 6 | A handle's own readings never go back. See [handle-reads-below-itself](bugs/handle-reads-below-itself.md) |
| 7 | [Private epochs](bugs/private-epochs-collide.md) do not collide, and no handle returns from one |
| 20 | UTC no longer [stays wrong while the daemon is down](bugs/utc-wrong-while-the-daemon-is-down.md) |
| 21 | The host does not [count a stale guest as SYNCED](bugs/stale-guest-counted-as-synced.md) |
| 26 | A stop in the only exchange after a marker no longer doubles the recovery |
| 38 | A real-time guest switches itself off after a restore, and goes on through a quiesced snapshot |
| 44 | A stored asymmetry changes only on evidence from the path |

## Bugs that remain

Each is in the README's known issues, with a test that is expected to fail.

| # | bug |
|---|---|
| 3, 4 | Two handles can be out of order after a [jump back with no date](bugs/jump-back-without-a-date.md) |
| 5, 6 | So they can [after a loss](bugs/handles-disagree-after-a-loss.md), and the [first epoch can come back](bugs/first-epoch-is-used-again.md) |
| 9 | [Converted stamps](bugs/stamps-out-of-order.md) can be out of order |
| 13, 14 | [An unannounced failure](bugs/unannounced-jump-is-synced-and-wrong.md) is SYNCED and wrong for a while |
| 17 | [A moved TSC](bugs/moved-tsc-is-seen-only-afterwards.md) is seen only afterwards |
| 26 | [An undated leap](bugs/undated-leap-takes-twice-its-length.md) takes twice its length |
| 38 | [A restored real-time guest](bugs/restored-real-time-guest-hangs-at-its-end.md) can still hang at its end |
| 41 | [Nothing is saved](bugs/starved-agent-answers-no-command.md) beside a controller that never yields |
