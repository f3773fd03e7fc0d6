# What operators see of the standby

## The problem

Every tool had taken "the host's time advances in this region" to mean "the daemon serves", and "the daemon is dead" to mean "the guests hold over". A standby makes both false.
It also makes a new case ordinary: guests that stay SYNCED for hours while nobody keeps their record.

## Who serves

| question | option | verdict |
|---|---|---|
| on a host | The stamps in `daemon.notes`, with no wait | Built. A dead process shows at once by its lock, and a stopped one after 0.4 s, which every guest rides out |
| | Wait until each stamp moves or is 0.4 s old | On paper. It would add up to 0.4 s to a scrape that may already wait 0.53 s for an agent, and `top` allows 0.8 s |
| in a guest | A date in `HostInfo` | It has no byte left, and a daemon of 0.7.0 writes in the unused ones |
| | Wait for `HostInfo::serial` to change | On paper. It would add 125 ms to the average `cotime status` of a healthy guest |
| | The agent notes the serial at the looks that it makes anyway | Built. It costs no wake-up and no wait, and is up to 1.6 s late |

## What is an error

A missing standby costs no guest anything yet, so it is a warning and changes no exit code. A dead daemon beside a serving standby is still `BROKEN` on the host, since no VM can start and nothing is monitored.
In a guest it is a warning: a health check there should not take a controller out of service while its time is right.

The doctor used to excuse every fault of a guest once the daemon was broken. Beside a standby that would have hidden real ones, so only a guest that nobody serves is excused.

A daemon that is run by hand, as in the README, should still be `healthy`. But a packaged host whose standby never starts after a boot must not be. So a standby is missed if one has run since the boot, or if the daemon is in its packaged unit.
The alert makes no such exception. Whoever scrapes a host runs it for longer than a trial.

`CotimeHostUnreachable` still pages while the standby serves. We considered holding it back if the last scrape showed a ready standby, but a dead host looks the same.

## The audit

We first guessed that nothing had to change, since one report accounts for all the time since the last. That holds for short absences. Reading the code for long ones found four faults, which 0.7.0 hid because its guests dropped out anyway.

| fault | now |
|---|---|
| The system clock and the raw reference part by 0.5 s in 7 hours at 20 ppm. The record took that for a step, and called the whole absence `clock_stepped` | It allows 500 ppm of the gap, which is the kernel's limit on a correction of frequency. Real steps still show against `CLOCK_BOOTTIME` |
| A reboot or a cut region was bad from the daemon's last look, however long the guest had been SYNCED after it | The line begins at the latest possible time, and the time before is unknown |
| A guest that had booted again was good only from 2 s before the daemon's return | It is good from its first SYNCED, if the system clock has not stepped |
| `CotimeUtcDroppedOut` looked back 5 minutes. A dropout of UTC used to end at the daemon's return, and now may end long before | It looks back to the last scrape, as the guests' alerts do |

No stored format changed, so 0.7.0's tools read the new logs and records as they are.

We did not let the standby keep the record. It would need a disk and a second writer for each file, and would gain only the dropouts beyond the last four, which each guest's own record has.
