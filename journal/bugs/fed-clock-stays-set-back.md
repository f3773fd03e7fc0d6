# A fed system clock that is set back stays wrong for as long

**Found by** the tester of the time sources, as a lead.

**How it shows.** Another program, such as `date -s`, sets a fed guest's system clock. cotime's own UTC stays right. These are one run each of the real chronyd, on a stand-in kernel:

| set back by | 10 ms | 1 s | 5 s | 9 s | 15 s | -5 s |
|---|---|---|---|---|---|---|
| over 10 µs off for | 0.20 s | 1.16 s | 5.17 s | 9.17 s | 0.08 s | 0.19 s |

Neither a pause nor a step of the host does this. The first leaves the clock behind without setting it back, and chronyd makes the second itself.

**Cause.** chronyd uses samples only when it polls, and its timers are times of the clock that was set. So its next poll comes when that clock has caught up.
It moves them for a jump that it detects, but `JUMP_DETECT_THRESHOLD` in its sched.c is a fixed 10 s, of whole seconds.

No setting of chronyd's changes the threshold, a shorter poll is late by just as much, and no sample runs a timer.

**What was tried.** experiments/set_back runs a watcher as root in an emulated VM, beside the real chronyd and kernel. It acts when `cotime status` has shown the clock over 1 ms behind at two looks, since a pause looks the same for a moment.
The clock was set back by 6 to 7 s, three times for each cure. The VM shared its cores with builds, so the watcher was slow.

| the watcher | over 1 µs off for, s | |
|---|---|---|
| does nothing | 6.8, 7.1, 6.3 | |
| prompts chronyd with `burst`, `refresh`, `reselect`, `reset sources` and `makestep` | 6.9, 6.3, 6.5 | None of them polls a reference clock |
| restarts chronyd | 6.6, 5.0, 3.0 | |
| gives chronyd the offset with `doffset`, and then `makestep` | 2.4, 2.9, 4.9 | The clock was then 1.1 to 4.0 µs ahead, and went back again |

So two of them shorten it, though neither kept within 3 s here. Neither was adopted. Each needs a new program that runs as root in every fed guest, where the agent has no capability.
The first would restart another package's service, under a name that differs between systems. The second makes cotime set the system clock, by way of chronyd, and would do so beside any configuration.

**A timer,** with systemd's `OnClockChange=`, needs no watcher. experiments/set_back/test_timer.py set the clock back by 6 to 7 s three times, and paused the VM three times.

| the timer restarts chronyd | over 1 µs off after a set-back, s | restarts for each | for each pause |
|---|---|---|---|
| always | 0.66, 0.71, 0.87 | 2 | 1 |
| if the agent finds the clock 1 ms behind | 1.63, 0.86, 0.71 | 1 | 0 |

chronyd's own steps fire the timer too, so the second was kept. 0.8.0 shipped it switched off, since a package should not restart another's service unasked.

**Fix.** Setting up the feed is that request. So the agent's unit now wants the timer, whose service acts only if the feed finds the clock 1 ms behind. No link is left in /etc, so a return to 0.8.0 needs nothing.

**Cost.** Each step of any guest's system clock runs `cotime status` once. The timer misses a second step that comes while it is checking the first, and knows chronyd only as `chrony.service`.

**Test.** `test_a_system_clock_that_is_set_back_is_right_again_within_3_s`, in tests/daemon/utc/test_chrony_in_vm.py, also requires that the timer leaves chronyd alone after a step forwards. tests/packaging/test_units.py sees the packaged agent start it.
