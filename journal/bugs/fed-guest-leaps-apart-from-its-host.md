# A fed guest's system clock does not always leap with its host's

**Found by** the tester of the clients.

**How it shows.** It is 1 s off for about 7 s after midnight, and is then stepped, in two cases. If chronyd has stepped it on that day, as after any pause, it misses the leap. If the host knows of no leap but the guest's time zone files do, it leaps alone. cotime's own UTC is right in both.

**Cause.** A step makes Linux forget the leap until the flag is lowered and raised again, and chronyd writes the flag only when its own view changes. And `leapsectz`, which is there for the TAI offset, overrules a sample that announces no leap.

**Why it is open.** These were weighed against chrony 4.3's `update_leap_status`, and not built:

| option | verdict |
|---|---|
| `leapsecmode step` | chronyd then never sets the kernel's TAI offset |
| No `leapsectz` | Likewise, so `CLOCK_TAI` would be 37 s off every day |
| The feed withdraws the leap for a moment after a step | `leapsectz` keeps the flag up |
| It announces the opposite leap for a moment | An agent that dies then leaves the clock to leap the wrong way |

**The attempt.** experiments/fed_leap drops `leapsectz`, and withholds the leap for 1.5 s after each step. In a VM, both tests then pass. But the kernel's TAI offset was never set, so `CLOCK_TAI` would be 37 s off on every day to save 7 s on one. It was not adopted.
Setting the offset once, as the unit starts, would leave it 1 s off for good in a guest that is paused over a leap.

**Left to try.** That patch, with a lasting service that has `CAP_SYS_TIME` and copies the host's offset. No part of cotime may set a guest's clock today.

**Test.** Both of tests/utc/test_leap_in_vm.py, expected to fail.
