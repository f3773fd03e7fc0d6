# Responders that glance

**Superseded in part** by [lingering](lingering.md), [calls](calls.md) and [the standby](standby.md#stale-writes). Responders still glance, but they may take real-time turns, and the model of UTC has several writers.

## The problem

0.3.0 was tuned on idle hosts. With 24 busy guests tied to 8 cores, 23 of them were outside SYNCED at any look, while the daemon and agents took 115 to 123% of a core.
Traces made beforehand, of 13,000 to 32,000 rounds each, gave four causes:

1. The daemon spent its fair share spinning for late guests, and was descheduled when they came. With 8 loops on each of 4 cores it served 10% of rounds.
2. Any gap over 58 ms restarted acquisition. [gaps.md](gaps.md) is about that.
3. A busy vCPU came 17 ms late at the median, and a pinned one could not leave the daemon's core.
4. Guests that were not SYNCED asked for more rounds.

Throwaway trials, also made beforehand, had a daemon that glanced every 250 µs and a second thread. They reached SYNCED in 0.3 to 0.5 s for 11 to 13% of a core, or 50% on own oscillators, but failed under the injector.

## The roofline

A round needs both sides running at once, and nothing can wake the other side. On these VMs, cold, it costs:

| part | µs |
|---|---|
| the kernel's sleep and wake-up | 30 on a busy core, 52 on an idle one |
| the agent before its first request; its estimate and publication | 10 to 16; 20 to 30 |
| eight exchanges | 15 to 20, on each side |
| of which the crossings themselves | 3 |

So 24 guests at 8 Hz cannot cost under about 2%, with 0.4% more for the daemon's ticks and 0.7% for the other threads. The rest is waiting. With a glance every P at a cost of w, and guests arriving at a rate r,
waiting costs w/P + rP/2, which is least at P = √(2w/r). For a group of 24 that comes within 12 ms, 8 times a second, that is 3%. The floor for a full host of 8 cores is therefore about 6%, and we measure 7.

A round trip over one cache line takes 210 to 260 ns, against 340 to 440 over two. That would save 1 µs of a round's 100, and both releases would have to agree on it during an upgrade. We did not build it.

## A bare model first

`experiments/responders/main.cpp` has only the meeting: sessions, loops, a flag to knock with. 24 guests at 8 Hz on 8 full cores, one run of 3 s each:

| design | CPU of host + guests, % | rounds served | longest gap, ms |
|---|---|---|---|
| one responder every 250 µs; guests spin 300 µs | 2.8 + 6.0 | 82% | 154 |
| two, each every 500 µs | 3.3 + 6.2 | 83% | 156 |
| two, each every 250 µs; guests spin 150 µs | 3.7 + 3.8 | 80% | 151 |
| four, each every 1,000 µs | 2.9 + 5.9 | 83% | 144 |
| a fixed grid of 1 ms, which a late guest *sleeps* until | 5.0 + 6.5 | 42% | 493 |
| the first, with a short slice for the guests too | 2.3 + 6.1 | 74% | 172 |

We had expected most from the grid, since it needs almost no spinning. But a guest that sleeps gives its core back to its loop, and is late again. **A guest that has the CPU must use it now.**
A short slice hurt the guests, whose spin it cuts, and it would mean nothing in a VM. Only the responders ask for one.

The model also misled us. It showed no gain from more responders, because its one responder wandered, and a missed round cost it nothing but a retry.

## What we built

- **Any responder answers any guest, with no lock.** Each has its own server, queue and proof of the reference. They share only hints: which frames were taken, who listens, and when each will wake.
  One shared server under a try-lock was simpler, but a holder that is preempted blocks the rest, which is the very fault.
- **Two answers to one request are harmless.** Each stamp is sound by itself. The one danger was a Follow_Up of one responder beside the Sync of another, so their sequence ids differ.
- **The gap between glances comes from the formula above,** with r as the sum of 1/lateness. It needs no rule for giving up on a paused guest: the gap passes a tick after about a second.
- **A booking is paid for with a request.** That is each guest's budget. It also means that a glance reads only the regions that can have changed.
- **Guests rest in proportion to their spinning,** so load falls as the host slows.
- **The injector is per thread.** A stall of scope `host` still freezes all responders, so that no scenario got easier.

## Each part by itself

`scripts/bench --seconds 5 full-host/...` with `experiments/responders/variants.patch`, one run each on a busy 32-vCPU VM. The times are until the last guest is SYNCED after a boot, a pause and a restart.

| 24 guests on 8 cores | own: seconds | CPU, % | shared: seconds | CPU, % |
|---|---|---|---|---|
| 0.3.0 | over 8 | 123 | over 8 | 115 |
| gaps do not restart acquisition, and nothing else | 5.3, 3.7, 3.6; 2 dropouts | 92 | 1.8, 3.1, 2.9 | 33 |
| one responder that glances | 3 guests never | 41 | 3 guests never | 23 |
| four that spin | 0.91, 0.38, 1.4 | 122 | 1.1, 0.90, 0.92 | 25 |
| two that glance | 0.43, 0.16, 0.33 | 24 | 0.55, 0.16, 0.38 | 8.4 |
| **four that glance** | 0.34, 0.15, 0.28 | 22 | 0.60, 0.15, 0.30 | 7.5 |
| ... with no short slice | 0.50, 0.17, 0.36 | 23 | 0.39, 0.16, 0.34 | 7.5 |

| 256 guests on own oscillators, beside a loop on each of 4 cores | seconds | CPU, % |
|---|---|---|
| gaps do not restart acquisition, and nothing else | 4.9, 3.0, 4.2; a dropout | 240 |
| one responder | 61 guests never | 130 |
| two | 2.4, 2.7, 2.2 | 154 |
| four that spin | 2.9, 1.9, 1.6 | 176 |
| four that always listen around a booking | 2.0, 1.5, 1.2 | 154 |
| four, and guests that do not rest | 98 guests never | 388 |
| **four that glance** | 2.95, 1.1, 1.3 | 165 |
| ... with no short slice | 1.6, 0.9, 1.3 | 143 |

One responder never serves the guests on its own core, now that nobody changes cores. The short slice shows a gain only on 2 cores: 1.4, 0.85 and 1.0 s at 42% with it, and 1.3, 1.2 and 1.8 s at 54% without.
A crowd's boot is mostly the starting of 256 processes, at 13 ms of CPU time each, and varies more between runs than between designs. The first row is from a rougher script.

## The way there

On a quiet VM, one run each, unless it says otherwise.

| question | tried | result | kept |
|---|---|---|---|
| How many responders? | 2; 4 | 8 full cores: 9.8%; 7.4% shared, and 28.5%; 23.6% own. Idle, with 1, 2 and 4: 11.8; 5.1; 4.6% | 4 |
| What does a glance cost (w)? | 25 µs; 10; 5 | 7.4; 7.9; 7.0% shared. 23.6; 27.2% own | 25 |
| Wake early for a booking? | 0; 100 µs; 200 | idle: 5.1; 5.1; 5.9% | no |
| Listen for a late crowd? | yes; never sleep under 100 µs | own: 23.6; 21.7%. In a crowd of 256, about 65%; 85 to 90% of rounds served | sleep |
| Sweep every lane at each glance? | all; those that are due | 256 on 4 cores, busy VM: boot 3.7; 2.3 s | those due |
| Does an own oscillator need 128 Hz here? | always; 32 Hz once the rounds' jitter passes 2 ms | busy VM: 76%; 36% | 32 Hz |
| Spin for 2.5 ms, not 1.2? | | 2 cores: 11.9 against 12.2 rounds a second, for more CPU | 1.2 |
| Move to another place after a miss? | | no difference live, but 229 ms unserved in the unit test without it | yes |
| Count only the time that a guest really spun? | `spin-time.patch` | beside real-time loops, recovery 0.5 to 0.6 s against 0.5 to 1.6; but a crowd took 170% against 143, and its boot broke 3 s | no |
| Let responders roam over all cores but one? | | the same on plain full hosts. Beside real-time loops at half duty, guests stayed out for 3.9 to 4.5 s in 4 of 7 runs; with cores dealt out, in none of 11 | dealt out |

## What went wrong

- **256 guests collapsed** in the first version: 321% for the agents, 2.6% for the daemon. Each runnable guest is a group of equal weight, so spinning guests took the daemon's share.
  A starved daemon stopped publishing, so guests took it for dead, and ran empty rounds at 128 Hz, which cost nearly as much. Empty rounds now count towards the rest, and the second path is not tried unless the first answered.
- **Listening 100 µs around each booking** was added for idle hosts. In a crowd some booking is always that fresh, so the responders never slept, and were runnable but waiting for two thirds of the time.
  They now stop listening while any guest is over 1 ms late. That cut a crowd's recovery from 1.0 to 1.55 s to 0.8 to 1.3 s.
- **Resting bought CPU with dropouts.** Four misses in a row outlasted a young proof, in 4 of 9 crowd runs. The rest is now at most a sixteenth of the margin: none in 21 runs.
- **A lone guest in a quiet crowd could be missed for good.** It spins briefly, since it assumes that all the others do, while the daemon glanced seldom, since only one was late. The gap is now at most half of that spin.
- **A second reader found three races** around a trouble of the reference. One responder could finish an exchange after another had raised the alarm, which could have left a guest SYNCED and wrong.
- **A pinned thread under a real-time task cannot even die.** A killed daemon kept its lock for 0.8 s, until the kernel's throttle let that thread run. A responder that gets no turn is now moved and set free.
- **That cure was worse than the fault,** at first. On 2 full cores a stall of 200 ms is ordinary, so all four were set free, and the kernel left them on one core. Its twelve guests waited a minute.
  The independent check met it in 2 boots of 4. Responders now go back as soon as a guest goes unanswered.
- **The herd check raised false alarms** when guests slowed from 128 to 8 Hz without moving, in 4% of random shared hosts. Its measure is relative to the rate. It now passes guests that kept their phases.

## What it cost

An idle host pays for it. Four threads wake cold where one woke warm, a backup wakes behind each booking, and guests spin for a late responder where they used to sleep.
24 settled guests went from 3.8% to 4.6%, and own oscillators from 30% to 42%. 256 went from 52% to 44%. The aims of 2.5% and 15% are out of reach with either design:
a profile shows no function that stands out but the spin, and the rest is cache and TLB misses after each sleep, about 100 µs a round. Only fewer wake-ups would help, and the promises fix their number.

Responders take turns, so a guest's round trip now changes from round to round, between near and far cores. [tails.md](tails.md) traces the errors and slow recoveries that were left.

The UTC model has one writer, so responders skip it while another is inside. One that hangs just there leaves UTC to age, honestly, until it runs again.

## The schedule in full, at 96a5feb

| the guest | for how long |
|---|---|
| waits for its first reply | 80 µs. Then it sends again, and waits twice as long each time |
| gives up on the round | after 1.2 ms. With over 52 guests for each core that they [may spin on](../docs/internals/protocol.md#missed-rounds) it is less, down to 250 µs |
| waits for each later reply | 80 µs, and gives up on a path after twice that in one round |
| waits longer, if earlier replies had to queue in the host | by twice the time that they queued, up to 1.28 ms in all. A longer queue gives no samples |

It knocks on the lane. After an unanswered round it tries the other path. Until a daemon has first written to its region, it only looks, 16 times a second at the slowest.

A request that comes while another guest's is being served waits unseen, which is an error of the clock. So a responder serves no other lane while it waits for a burst's third and fourth requests.

| rule | reason |
|---|---|
| A guest keeps to its own *place* in the period between rounds. Its port decides which | Places of 16 µs lie side by side in groups of 32, so one wake-up serves a group. Guests that resume together go back to their places, and so do not all come at once |
| Its period is the usual one times a power of two, as its [policy](../docs/internals/synchronization.md#the-policy) asks | Guests at different rates still share wake-ups |
| The daemon takes a new booking only from a guest that has sent a request since its last | A guest that keeps booking and never comes costs no more than a paused one |
| At every *tick* of 7.8 ms, the daemon publishes its time and looks at every lane | Readers need that time, and a new guest has no other way to be noticed |

A guest that has just booted or resumed knows the host's time from the last tick, and so is served within two rounds.

A *rate limit* keeps rounds from overlapping. The daemon announces the shortest period that has a place for every guest, or 31 ms if that is less.
That allows 488 guests at 128 Hz. `cotime status` shows the period in force.

In a crowd, a SYNCED guest with `sync_hz = "auto"` also makes room for those that wait to enter. Its period is at least 100 µs for each guest of the host, up to 125 ms.
It slows down only as far as its holdover margin has room for an outage of 400 ms and 16 periods.

| when | a responder |
|---|---|
| a booking is within 100 µs, before or after | listens without a pause. It does not if some guest is between 1 and 62 ms late, since the host is then busy and the next guests will be late too |
| guests are late | glances, with gaps of at least 100 µs |
| a guest is less than 62 ms late | keeps the gap to half of the time for which that guest will spin |
| a burst has ended, and other guests are due | *lingers* for up to 250 µs, since guests that wait for one core come one after another. It does not if that has been in vain of late, or if it may take no real-time priority |
| another responder has promised the next glance | takes the one after, so that they take turns |
| another responder is listening | sleeps, and looks again after 250 µs or more. If that one is in a real-time turn, the first to find it so comes back when the turn ends |

Short gaps cost the daemon wake-ups, and long ones cost the guests spinning. The sum is least at a gap of √(50 µs ÷ *r*), where *r* is the rate at which guests are expected.
A guest that is *t* late is expected within about *t* more. So *r* is the sum of 1 ÷ *t* over the late guests.
A responder that has been waking late adds twice that lateness to the 50 µs. So a daemon that has used up its share of the CPU glances less often.

On Linux 6.12 and later the responders ask for a short scheduler slice, which lets them onto a busy core sooner. They need no privilege.
The daemon puts them back on their cores within 250 ms if a cpuset is rewritten. A responder that gets no turn on its own cores for 200 ms,
as under a real-time task, may use all the daemon's cores for the next minute, or until a guest goes unanswered.

An overloaded host must get fewer rounds, not more. So a guest *rests* after each round. All the guests together then wait on no more cores than the daemon allows them.
That is half of the cores that it had at its start, or a quarter if it may take no real-time priority, and at least one.

- The rest is the time that it spun, multiplied by the number of guests, and divided by those cores. So an overloaded host gets slower in proportion.
- If its first knock went unanswered, it counts 100 µs more as spun, for the wake-up and the work.
- Earlier time without spinning counts as rest in hand, so one long wait alone costs none.
- A SYNCED guest never rests for more than 125 ms, or a sixteenth of its holdover margin. So it comes before those that wait to enter, and has many tries left before a dropout.

| what happens | the guest |
|---|---|
| a round has no quick exchange | tries again as soon as its rest allows, whatever its period. It writes in its region since when it has gone unserved |
| a round has no reply | books the next at another place, since a daemon that takes turns on its core is away at regular times |
| the daemon's time has not moved since an unanswered round | sends nothing, so that spinning guests do not starve the next daemon |
