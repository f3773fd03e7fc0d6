# Asking the time daemon what it follows

A guest could not tell that its host had lost the grandmaster. The kernel keeps only the last word of whatever steers the system clock, and phc2sys goes on copying a network card that follows nothing.
In a trial made beforehand, cotime still said `synchronized` 55 s after the grandmaster's death.

## The design

A thread of the daemon asks ptp4l or chronyd twice a second, and nothing ever waits for that thread. The answer takes spare words of the translation, and the reserved ones of `cotime_standing`.
Zero means unknown, so no size changes, and a 0.5.0 host or program needs nothing. Python's `Standing` has the new fields outside its tuple, as `os.stat_result` does; a longer tuple would break unpacking.

- **The state comes from ptp4l's ports.** In a trial made beforehand, `gmPresent` stayed true after the grandmaster died.
- **chronyd's state comes from its list of sources.** `tracking` describes the last update, however old that is.
- **Each dialogue has a fresh socket,** so a late reply cannot pass for a new one. ptp4l also hands the network's management replies to whoever wrote to it last, so we skip those with another sequence id.
- **There is no setting for the domain.** ptp4l ignores a request for another, which looks like a hang. So after a silence we send one request for each of 256 domains and both transports, and keep the one that is answered.
- **An answer carries its own date, and a new daemon leaves the last one's in place** until it has its own. In the first design the state was unknown at each restart, so a program that checks it would have stopped in just the outage that its cycle rides out.
- **It changes no status.** SYNCED is proved against the host's clock, and this is only another program's word.

## The right to ask ptp4l

Debian's ptp4l 3.1.1 makes its socket `root:root` with mode 0660 at each start, and has no read-only one. Whoever may write to it may also set its priority, and so take over the plant's time.
Only the last option was built.

| option | why not |
|---|---|
| Root's group for the daemon | One line. But the daemon reads what every guest writes, and would hold that power |
| An access control list on the socket, set by a path unit | The same power, and a race with each restart of ptp4l |
| A drop-in for `ptp4l@.service` | The same power, and it misses a ptp4l that another unit starts |
| **A deputy that systemd starts on demand,** with root's group | It costs a process on hosts that run ptp4l. It reads only one byte of the daemon's request, which says which of timemaster's ptp4ls to ask, so the daemon can learn the state and do no more |

chronyd answers these questions from anyone on the loopback interface, unless it has `cmdport 0`. [grandmaster-quality.md](grandmaster-quality.md) has that case, timemaster and linuxptp 4.

## Dropouts in UTC

They are the host's, and the same for every guest, so the daemon counts each once rather than 512 times. It learns of its own outage from the translations that the last daemon left in the regions, by majority.
Counting in each agent would also see a reading and a translation whose bounds pass 1 µs only together. But the agent's main thread wakes once a second, and a stall is over in tens of milliseconds.

## What failed

| trial | result |
|---|---|
| ptp4l with `clock_servo nullf`, to leave the VM's clock alone | It stayed lost for 25 s with a grandmaster. With the PI servo, the port reaches SLAVE |
| The first packaged deputy | Always unreachable. It read `time_source = "auto"` as a daemon started by hand does, and asked nobody. Only the test with the real units showed it |
| ptp4l with its default `sanity_freq_limit`, under emulation | Its port left SLAVE every 1 to 3 s, and the guests showed it. The test passed, in 217 s, but could not tell its own faults from those |
| The deputy in `system.slice`, on an emulated host whose one CPU was full | Guests first heard from ptp4l 8.9 s after it had locked: the deputy needs about 0.9 s of emulated CPU to start, and `cotime.slice` outweighs it. In that slice, 0.5 s |
| One CPU for each emulated host, beside a busy loop on every real core | The rounds took 80% of it even with no such loop. ptp4l missed announcements and showed as silent, and guests knew of a loss after 15 s. The hosts now have a second CPU for the rounds |

## Two hosts

`utc_two_hosts` runs the packages beside Debian's ptp4l on two emulated hosts, with two guests each and a third VM as the grandmaster. That appears, dies, returns, is cut off, is mended and is replaced.
One guest of each host runs a cycle on TAI. The hosts' true offset comes from their TSCs, compared through shared memory. The last four columns are medians over 100 or more common ticks.

| real cores | guests knew after ptp4l | guests apart | hosts apart | difference at a tick | the two bounds |
|---|---|---|---|---|---|
| 4, each with a busy loop | 0.06 to 0.59 s | 1,397 µs | 1,370 µs | 25 µs | 583 µs |
| 4, each with a busy loop | 0.04 to 0.45 s | 5,262 µs | 5,241 µs | 18 µs | 486 µs |
| 2 | 0.03 to 0.55 s | 360 µs | 359 µs | 1.6 µs | 438 µs |
| 2 | 0.01 to 0.57 s | 1,462 µs | 1,453 µs | 5.9 µs | 492 µs |

These are the figures of emulation with software timestamps, where no guest is SYNCED. They show that the bounds hold, and nothing of the accuracy on real hardware.

## What a tester tried

ptp4l 3.1.1 and chronyd ran in a network namespace, and steered nothing. A `free_running` ptp4l reached SLAVE after `pmc` had set `SYNCHRONIZATION_UNCERTAIN_NP` to 0. Each fault was made once.

| fault | a guest saw |
|---|---|
| Either is killed | `unreachable` after 0.35 s |
| Either is stopped | `silent` after 1.2 s for chronyd, and 2.2 s for ptp4l |
| The link goes down; the grandmaster, with four announcements a second, is killed | `lost` after 0.1 s; 1.0 s |
| cotime's daemon is down for 2.7 s; it is stopped | No change; `unknown` after 3.9 s |
| ptp4l runs in another network namespace | `silent` for good, since our abstract address does not exist there. An address in the file system would need a folder that both can use. The manual states the limit |
| `steering_limit_ppm` is removed, and the daemon restarted | **A bug.** The new daemon inherited a dropout that could never end, so its alert would have fired until the next restart. A daemon with no limit now inherits none |
