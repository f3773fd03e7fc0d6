# A fed guest's system clock does not always leap with its host's

**Found by** the tester of the clients.

**How it shows.** It is 1 s off for about 7 s after midnight, and is then stepped, in two cases. If chronyd had stepped it on that day, as after any pause, it missed the leap. That is fixed, but for the limits below. If the host knows of no leap but the guest's time zone files do, it leaps alone. cotime's own UTC is right in both.

**Cause.** A step makes Linux forget the leap until the flag is lowered and raised again, and chronyd writes the flag only when its own view changes. And `leapsectz`, which is there for the TAI offset, overrules a sample that announces no leap.

**Options.** These were first weighed against chrony 4.3's `update_leap_status`, and not built:

| option | verdict |
|---|---|
| `leapsecmode step` | chronyd then never sets the kernel's TAI offset |
| No `leapsectz` | Likewise, so `CLOCK_TAI` would be 37 s off every day |
| The feed withdraws the leap for a moment after a step | `leapsectz` keeps the flag up |
| It announces the opposite leap for a moment | An agent that dies then leaves the clock to leap the wrong way |

**The attempt.** experiments/fed_leap/withheld.patch drops `leapsectz`, and withholds the leap for 1.5 s after each step. In a VM, both tests then pass. But the kernel's TAI offset was never set, so `CLOCK_TAI` would be 37 s off on every day to save 7 s on one. It was not adopted.
Setting the offset once, as the unit starts, would leave it 1 s off for good in a guest that is paused over a leap.

**A second attempt.** set-the-offset.patch is that patch with an agent that has `CAP_SYS_TIME`, and copies the host's TAI offset to the kernel. In a VM both tests passed, and the offset was 37 s.
But a guest that was stepped 6 s before midnight still missed the leap, since chronyd takes no news in the last 5 s. And cotime promises that it never sets a system clock, which `CLOCK_TAI` is. It was not adopted.

**A leap that is in doubt.** A step [makes the host's kernel forget a leap](cancelled-leap-moves-deadlines.md) too, and the feed goes on announcing it. A guest that follows that step forgets it as well, but one that starts later leaps alone.
withhold-a-doubted-leap.patch announces none while the daemon doubts it. These are the seconds for which the real chronyd left a stand-in kernel 1 s off, in one run each:

| the guest's time zone files | the host, with its leap in doubt | today | with the patch |
|---|---|---|---|
| know the leap | leaps | 0 | 0 |
| know the leap | was stepped, and does not | 6.2 | 6.2 |
| lack it | leaps | 0 | 0.18 |
| lack it | was stepped, and does not | 6.2 | 0 |

So it changes nothing for a guest whose files are up to date, and otherwise trades one wrong second for a shorter one. The kernel does not tell whether its leap is still armed. It was not adopted.

**The opposite leap, built after all.** opposite.patch keeps `leapsectz`, and announces the opposite leap for 1.5 s after an offset of over 2 µs, except in the day's last 8 s. In one run in a VM, a guest that was stepped 12 s before midnight then leapt, and had its TAI offset.
But a chronyd that is set to slew would have been told the wrong leap for as long as it was off.

**Fix.** The feed now does this only for a real step, which it sees in the difference of the kernel's two coarse clocks. That needs no system call.
The patch had a second fault, which its test hid by stepping the host. A host that is stepped forgets its own leap, so the guest would then have leapt alone. The feed now leaves alone a leap that the daemon doubts.

The old objection was an agent that dies in those 1.5 s. The wrong flag then stands only until any agent feeds chronyd again, and that arms the right leap. If none does before midnight, the clock is 2 s off.
But the step had already cost that clock its leap, so it would have been 1 s off with nothing to correct it. We accept that, since every other pause on that day now costs nothing.

A first version took the last 8 s from the host's date of the leap, which the tests' stand-in gets wrong. The guest then deleted a second. It now goes by the time of day, as chronyd does.

**A limit** in three cases. chronyd takes no news in the day's last 5 s, and a reversal needs 1.5 s before them. The host's kernel does not tell whether a doubted leap is armed, as after a step or a boot on that day. And `leapsectz` overrules a host that knows of no leap.

**Tests.** In tests/daemon/utc/test_leap_in_vm.py, a guest that is paused 20 s before midnight leaps, and one whose host is stepped does not. The pause at 7 s and the host that knows of no leap are expected to fail.
So is `test_a_leap_that_a_step_has_made_the_host_forget_is_not_passed_on`, in tests/agent/test_chrony.py.
