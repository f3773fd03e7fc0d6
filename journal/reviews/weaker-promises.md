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
| 3 to 6 | A handle's own readings never go back. See [handle-reads-below-itself](../bugs/handle-reads-below-itself.md) |
| 7 | [Private epochs](../bugs/private-epochs-collide.md) do not collide, and no handle returns from one |
| 9 | [Stamps are in order](../bugs/stamps-out-of-order.md) |
| 20 | UTC no longer [stays wrong while the daemon is down](../bugs/utc-wrong-while-the-daemon-is-down.md) |
| 21 | The host does not [count a stale guest as SYNCED](../bugs/stale-guest-counted-as-synced.md) |
| 26 | A stop in the only exchange after a marker no longer doubles the recovery |
| 38 | A real-time guest switches itself off after a restore, and goes on through a quiesced snapshot |
| 44 | A stored asymmetry changes only on evidence from the path |

## Two sentences of 0.4.0 that could not be kept

Its page of promises said that the clock "does not step", and that acknowledged calibration "is used at the next start". Its other pages gave exceptions to both. The promises now state them, and the product did not change in either respect.

**No forward step at all.** The customer asked for no *backward* step. A forward one cannot be ruled out where readers only read:

1. Each reader computes the time from the counter and the newest entry that it sees. An entry names the counter value at which its slew begins, and the agent makes it visible with one store.
2. The hypervisor can stop the agent between its last look at the counter and that store, for any time, while readers on other CPUs go on. No instruction makes a store depend on the counter. A timer shortens the window, but arrives through the same hypervisor.
3. So whatever start the entry names, the store may come later. One reading is then by the old entry, and the next by the new one, which has been slewing since its start. The difference is a step.
4. A reader cannot drop a late entry, since memory does not say when a word changed. Nor can each handle smooth the step alone: a handle that was opened just afterwards reads the new entry, and order obliges the others to follow it.

A later start makes the step rarer, and delays every correction by as much. Readers that wrote to the page could agree on the start, but then any application could mislead the others.

After a marker, the counter is not trusted and the host's published time moves once in each of the daemon's wake-ups. A clock that may not go back and must not get ahead can then only stand, or follow that time in steps.

**Calibration that is always used.**

| case | why it is not used |
|---|---|
| Neither disk answers before the guest is SYNCED | The guest could wait for the record, or be SYNCED within 3 s, but not both. By then it has measured better values. The record is kept |
| Another host, name or identity | The values describe one crystal and one path. The record is kept, and is used when its owner returns |
| Over 16 later records have displaced it | This one is a choice. Some limit is needed, or a guest that keeps changing its identity fills the host's disk |

## Bugs that remain

Each is in the README's known issues, with a test that is expected to fail.

| # | bug |
|---|---|
| 3, 4 | Two handles can be out of order after a [jump back with no date](../bugs/jump-back-without-a-date.md) |
| 5, 6 | So they can [after a loss](../bugs/handles-disagree-after-a-loss.md), and the [first epoch can come back](../bugs/first-epoch-is-used-again.md) |
| 13, 14 | [An unannounced failure](../bugs/unannounced-jump-is-synced-and-wrong.md) is SYNCED and wrong for a while |
| 17 | [A moved TSC](../bugs/moved-tsc-is-seen-only-afterwards.md) is seen only afterwards |
| 26 | [An undated leap](../bugs/undated-leap-takes-twice-its-length.md) takes twice its length |
| 38 | [A restored real-time guest](../bugs/restored-real-time-guest-hangs-at-its-end.md) can still hang at its end |
| 41 | [Nothing is saved](../bugs/starved-agent-answers-no-command.md) beside a controller that never yields |
