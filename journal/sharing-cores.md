# Getting out of each other's way

**Superseded** by [bookings](sleeping-daemon.md) and [responders that glance](responders.md). The daemon opens no fixed windows, and no longer changes cores to make way for a guest.

With nothing pinned, `windows` mode left SYNCED without any fault, once took 0.96 s to sync, and sometimes used more CPU than chrony. And a guest
beside a polling daemon once stayed in HOLDOVER for 20 s. We logged the time and core of every round, exchange and window, through a fault module.
Unless stated, figures are for 24 guests on a busy 32-vCPU VM, in runs of 2 to 6 s.

## What the traces showed

- The daemon often woke 0.2 to 1.8 ms late, behind a guest that was spinning for it. All the guests timed out twice and gave up just before it came.
- Guests that were queued behind the daemon ran as it fell asleep, and skipped the round. Nothing told the daemon.
- So 4% of rounds were empty on 8 cores, 21% on 4 and 71% on 2, with gaps of up to 54, 70 and 327 ms. A young proof lasts about 50 ms.
- On two cores with three endless loops, one of two guests of a polling daemon never became SYNCED in 3 of 4 runs. Late replies had taught it to
  spin longer, on the core that the daemon needed.
- Under injected stalls there was another cause, pinned or not. A guest set its schedule by its last sample, even one that was stalled for milliseconds.
  It then came too late for four to six windows: about 75 such gaps in 20 s, and 4 dropouts in 6 runs. Now a sample only confines the schedule
  to its interval. Three runs had one gap of three rounds, and no dropout.

## Options

Process ids and the host's core numbers mean nothing in a VM, so each side may use only what it sees of the exchange.

| tried | outcome |
|---|---|
| Sleep for a late daemon; extra windows; hop to another core and restore the affinity | No better on 2 cores: 5 dropouts, and 70% CPU for the agents. Presumably the kernel put the thread back. |
| The thread stays off the core that it left | 18% CPU and no dropout in one run on 2 cores, but 0.13 to 0.17 timeouts a round on 4, since the daemon wandered. |
| The daemon also keeps one core | 0.02 to 0.05 on 4 cores. On 2 it could end in a chase: everyone failed, so everyone moved, and half landed on the daemon. |
| A core that has served earns two missed rounds; the daemon moves only after the guest has tried, and ever more rarely | Stable once settled, but up to 1.2 s to settle on 2 cores, with up to 4 dropouts. |
| At most three tries a round | Without a move inside the round, 7 dropouts in 4 runs on 2 cores. |
| A guest leaves an unproved core within the round, and a preempted daemon extends its window | Chosen. No dropout in 4 runs, and sync in 143 to 205 ms against 144 to 343 before. |
| The daemon wakes 60 µs early | 0.7% more CPU for it, and no less for the guests. Dropped. |

The first test of a guest tied to each of the daemon's two cores passed on the old code too, since the kernel moved the daemon towards idle time. With an endless loop
on both cores the old code failed in both modes, and so did the new in `poll`: a guest that had never had a sample dated its wait by its own counter, and was ignored.

Narrowing a thread's affinity is dangerous where a real-time task owns the remaining cores. So the main thread gives them all back when the timing thread stops making progress.

The price on few cores is the daemon's: guests that share one core come one after another, and it waits for them. It takes 12 to 14% on 4 cores
and 17 to 22% on 2, against 8 to 11% before, while the total falls.

## On an idle VM

8 cores, alternating with the commit before; six runs beside chrony, three for the rest.

| | before | after |
|---|---|---|
| CPU in all, beside chrony's better 38 to 47% and 39 to 44% | 39 to 44% | 29 to 32%, and 38 in two simultaneous runs |
| time to sync | 94 to 184 ms | 98 to 108 ms |
| timeouts a round | 0.22 to 0.28 | 0.005 to 0.008 |
| SYNCED again on ferrowind.toml, pinned | 94, 100, 133 ms | 98, 102, 104 ms |
| agents' CPU, pinned | 21 to 22% | 25 to 26% |

The last row was not explained: on the busy VM the same comparison gave 23 to 25% before and 21 to 24% after, with 1.05 to 1.09 wake-ups a round.

Windows still recover later. In 24 resumes of 20 guests under ferrowind's delays and stalls, on the busy VM, the last guest took a median of 98 ms
against polling's 89, and over 100 ms 7 times against 3. That is about one period, and a resumed guest must wait up to that long for a window. We did not isolate that wait.

Of the agents' CPU, about 85% is the timing thread, 9% the services' tick and 6% the check of the stored calibration once a second. A round takes
35 µs between waking and sleeping, 22 of them in its exchanges; the kernel's sleep and wake-up cost about as much again.

## Too many guests

At 1,024 guests the daemon is asked for a million exchanges a second, and a burst of eight lasts about 20 µs. Bursts overlapped, replies came late, and
late replies doubled the agents' patience. Patience now grows only if a late reply's residence shows a queue, and the daemon rations rounds.
Fewer rounds save the agents' wake-ups too, which shorter bursts would not; we did not build those. The ration travels as windows that fill their period,
so agents of the first release obey it. The two changes were measured together, and the limit of 45,000 rounds a second was not tuned.

| 1,024 guests, 32 idle cores, 3 runs | before | after, at 43 rounds a second |
|---|---|---|
| agents' CPU | 2,030 to 2,340% | 430 to 470% |
| timeouts a round | 0.85 to 1.02 | 0.06 to 0.09 |
| true error, p99 | 247 to 311 ns | 125 to 239 ns |

A daemon that is down had the same effect: 256 agents spun 320 µs a round, and on 8 cores starved its successor for about a second, so that all dropped out.
They now send nothing until its published time moves, and two runs had no dropout.
