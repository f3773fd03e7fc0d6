# A reboot that repeats dates hides the end of the last boot

**Found by** reading the roll's code, and then shown on the real programs. **Open.** Release 0.7.0 has it too.

**How it shows.** The daemon stops, a guest drops out, and the host reboots with its system clock set back. Once the new boot has passed that date with the guest SYNCED, the host's `audit` calls it good, and `events` clears it. The guest need not have come or left.

**Cause.** A time that came twice is good only if both passes were. But the first pass ends, as far as any file knows, at the daemon's last look. Within one boot, the uptime shows how long the outage was. A reboot takes that away.

**Why it stays.** Take two histories with the same last look, and the same second boot. In one, the first boot ran on for a day with no daemon, and the clock was then set back by that day. In the other, the power failed right after the look.
The daemon wrote nothing in between, and the regions and every kernel clock are new in both. So the files are the same, and in the second history all of the new boot's time is truly good.
The first boot may have run on for any time, so to say unknown in the first history is to say it for ever after each reboot.

| option that lost, on paper | why |
|---|---|
| Doubt only a boot whose clock is seen to start before the last look | It still gives no end for the doubt. And a clock that is set back by less than the outage is not seen |
| Record the shutdown from a unit of its own | A power cut leaves no such record, and a host must become good again after one |

The proof holds only for a power cut. A unit of its own could note the time of each clean shutdown, and the next daemon could end the first pass there. That has not been tried.

**Test.** tests/storage/events/test_unseen_steps.py is expected to fail. It also asserts the limit: the date is not good before the second boot, and a dropout that the daemon did see is not cleared by it.
