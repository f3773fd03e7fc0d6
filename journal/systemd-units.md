# Units that restart inside the ride-through

Guests ride out 400 ms, and are owed SYNCED 3 s after a hang. systemd's defaults miss both: it waits 100 ms, gives up after
five starts in 10 s, and has no watchdog.

`RestartSec=0` with no start limit fixes crashes. The watchdog sends SIGKILL, since a stopped process does not act on SIGABRT.

## A refusal must not hold up a boot

A refusal to start has to be retried too, or an agent that came before its devices stays dead. systemd 252 has no back-off, so 0.2.0
slept a second in `ExecStopPost`. But the next start job is then queued the moment that the last one fails, and whatever is ordered
after the unit never gets a turn: with `cpu = 7` on two CPUs, libvirtd never started.

| option | result |
|---|---|
| `Type=exec`, so that a start always succeeds | Not built. `After=cotime-guest.service` would no longer mean that the clock can be opened, and `systemctl restart` would hide a bad setting |
| No ordering before libvirtd and `multi-user.target` | Kept, since it also covers a start that hangs. Not enough alone: an application that is ordered after the agent still holds up the target |
| `RestartSec=20ms`, to leave a gap | The boot completed. The guess was that a crash would cost 20 ms more. It cost 280 ms more (490 ms against 208), because systemd gives that timer 250 ms of slack |
| **Restart only after a signal; a timer unit retries an exit** | Chosen. The failed unit has no job for a whole second, a crash costs 202 to 208 ms, and no root shell runs at each stop |

The timer is `PartOf` its service, so a unit that someone stops stays stopped. A program that dies of a signal at every start would
still keep a job queued, and hold up the units that are ordered after it.

## A watchdog that a pause cannot fool

Under KVM the guest's clock runs on through a pause, so at the resume systemd's deadline has passed, and it is a race whether the agent
speaks first. It lost 3 of 20. A longer `WatchdogSec` only moves the length of pause that loses, and a hang must be over in 3 s. A thread
in the agent would be stopped with it. So the agent forks a process, which is paused with it. The daemon keeps systemd's watchdog, since a host's
monotonic clock stops while it is suspended.

In 0.3.0 that process killed the agent after three of its own wake-ups, 500 ms apart, with no sign of life. That took a pause of any length for one wake-up, but it also took three
pauses for 1.5 s. Frozen for 450 ms in every 500, a healthy agent died: the watchdog's `nanosleep` counts frozen time, and the `ppoll` in which the agent waited 900 ms for its next sign of life does not.

Making that one wait absolute would have cured that one pattern, but not shorter thaws. Now each thread says when it is next due. Once one is overdue, the watchdog counts a hundred sleeps of 10 ms.
That is a second in which it has really run, however the second was cut up.

## A slice, not a nice value

The units had `Nice=-15`. But a VM's scope delegates the CPU controller, and from then on `system.slice` and `machine.slice` share each CPU as equals, whatever is inside. Only a top-level slice's weight counts, hence `cotime.slice`.

`tests/packaging/test_priorities.py` checks it on Debian 12's kernel, in an emulated host with two CPUs and six busy scopes. A daemon that wanted its CPU all the time was denied it for 1.7% of the time in the slice,
and for 36 to 37% with 0.3.0's settings, in three runs.

The first version of that test measured a sleeping daemon's mean wait after a wake-up, and asked that the slice halve it. That was a wrong guess. One run gave 0.027 ms against 0.089, and the next 0.064 against 0.092.
Probably Linux 6.1 lets a light sleeper preempt at once under either setting. So the slice is shown to matter when the daemon needs much of a CPU, and not shown to matter for six guests.

The cost is that the units no longer inherit an `AllowedCPUs` from `system.slice`.

## A weight only where it harms nobody

On a kernel with `CONFIG_RT_GROUP_SCHED`, that weight [took real-time priority from every service](bugs/slice-takes-real-time-from-controllers.md). We saw it on Linux 6.1, built with that option.

| option | why not |
|---|---|
| No weight at all | The daemon would again be denied its CPU for 36% of the time beside busy VMs, on every kernel |
| A warning at the installation | The default would still stop a controller |
| Turn the controller on, try a priority, and turn it off | A controller that starts in that moment is refused |
| Read the kernel's configuration file | Debian keeps it only in /boot, which may not be mounted when generators run |
| Look for `cpu.rt_runtime_us` | cgroup v2 has no such file |
| **A generator that looks for the option's functions in /proc/kallsyms** | Chosen. It takes 0.1 s at each reload of systemd |

It first searched with one regular expression. With BusyBox's grep in an emulated VM, beside a busy loop, that took 7 to 11 s, and a reload took 25 s where 0.7.0's took 10. Fixed strings take 2 s there.

It must also find the function behind `cpu.weight`. So a kernel whose symbols are missing or hidden gets no weight, which is the harmless mistake.
On a kernel with the option the daemon has no weight, but it keeps its real-time turns, which the weight used to take from it.

## Settings that no upgrade asks about

dpkg stops at a conffile that both the user and the new release have changed, and with no terminal it fails. 0.3.0's manual told users to edit `guest.toml`. Drop-in folders alone would not have helped those who already had.

| option | why not |
|---|---|
| Never change the two conffiles again | No question in either direction, but their comments would describe 0.3.0 for ever |
| `rm_conffile`, or moving the file into the drop-in folder | The first sets the user's settings aside. After the second, 0.3.0 would not find them |
| A stub, written by `postinst` | Going back to 0.3.0 would then always ask, on a machine that began with this release |
| **Ship no such file** | Chosen. dpkg leaves the old one where it is, the programs read it if it exists, and 0.3.0 takes it up again without a question |

## Measuring restarts

The test needs a real systemd, no root, and the same answer on 2 busy cores. In an emulated VM on the wall clock a restart took
0.7 to 1.3 s, which says more about the emulator than the unit. With `-icount shift=0` the VM's time is its instruction count, one a
nanosecond, so the figure depends on work done, not on load. From the signal to READY=1, with all the sandboxing:

| | daemon | agent |
|---|---|---|
| SIGKILL, six in a row | 208 to 222 ms | 203 to 213 ms |
| `systemctl restart` | 240 ms | 234 ms |
| SIGSTOP | 1.38 s | 1.36 s |

Both programs keep time before they report READY. No figure was taken under systemd on real hardware.

## Installing for real

The packages were once installed with dpkg in a debootstrapped Debian 12 under emulation, with libvirtd 9.0 and chrony 4.3: install, hook,
start of a domain, feed to chrony, reinstall and purge all worked, and `systemd-analyze security` gave 2.1 and 2.4. The first try, on one vCPU,
never got past installing the agent: the daemon was polling at nice -15 on the only CPU. It passed with three.

The agent stays root, with no capabilities. A user of its own would need udev to hand it devices that only their contents
identify as ours.
