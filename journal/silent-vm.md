# An emulated VM that never answered

A run of CI failed because a VM with two vCPUs said nothing for 600 s. The test took 603 s, so the silence began in the boot. A panic would have ended QEMU at once, so it was a hang. No console survived.

We found the cause in the emulator, and met two other ways in which a busy machine can fail these tests. None is in the product.
All figures are from QEMU 7.2.22 and Debian 12's Linux 6.1, on 8 cores of an AMD EPYC VM. The counted boots ran up to 16 at a time, beside a whole run of CI.

## The hang

We booted the tests' kernel with only busybox behind it, which takes 6 s under that load, and stopped each VM when its shell answered. Two boots of 1,005 hung, both just after `sched_clock: Marking stable`.

QEMU's monitor showed a vCPU that took `int3` tens of thousands of times a second, at an address where memory held a `nop`.
Linux switches a static key by writing `int3` over the instruction, then the rest of the new one, and then its first byte. With a thread for each vCPU, QEMU can translate the `int3` for one vCPU while another replaces it, and then keep that translation.
The kernel finds no breakpoint in memory, takes it to have just been removed, and runs the instruction again, for ever. Interrupts were off, so nothing was printed.
We infer that order of events from what we saw, and did not trace it inside QEMU.

Switching `kernel.sched_schedstats` on and off 300 times, while the other vCPU starts processes, brings the same hang at will. Each of those had the same loop, at an address that held no `int3`.

| two vCPUs | boots that hung | runs of 300 switches that hung |
|---|---|---|
| a thread for each, as before | 2 of 1,005 | 6 of 7 |
| `-accel tcg,thread=single` | 0 of 937 | 0 of 34 |

The boots alone are too few to prove the cure, but the switches do. That CI met this very hang is an inference. It was the only kind that we saw, and it fits the time and the silence.
A VM with one vCPU cannot meet it. Every Linux VM under libvirt has one.

We had also suspected the check of the timer's interrupt, a lost greeting on the serial line, and an image that was packed from a changing cache. The first was already off, no boot showed the second, and the cache gets each folder by one rename, under a lock.

### What each test does now

`Vm` runs all vCPUs on one thread, unless a test asks otherwise. That did not suit three tests.

| test | on one thread | now |
|---|---|---|
| A vCPU is plugged in and removed | QEMU aborts at the removal, since it joins its own thread | It keeps its threads. With `no_ipi_broadcast=1` the kernel patches nothing from the vCPU's coming to its going. Without, it did so at both |
| The daemon outweighs six busy VMs | It passed in 78 s. But at half speed it failed twice of twice, where two threads passed | It keeps its threads, and the second vCPU comes online after the boot and the first cpuset. The kernel then patches nothing. It takes 53 s |
| Containers under Podman | It passed in 177 s. The emulated daemon and agent left little time, and the agent's start used 4 s of its unit's 10 | It has one vCPU, whose time is its count of instructions. It takes 78 s, and passes at half speed |

A kprobe on `text_poke_bp_batch` and one on `text_poke` counted the patches through the first two tests. Count again if either test gains a step, or the kernel changes.
*Half speed* means a busy loop on each of the test's cores. The other four tests with two vCPUs pass so on one thread.

| option | why not |
|---|---|
| Boot again after a hang | CI retries nothing, and it would hide a hang that the product caused |
| A later QEMU | Debian 12 has none, and the tests of libvirt rest on this one. We did not try it |
| A late second vCPU in every test | Each would need its own proof that nothing is patched later. One thread needs none |
| `-icount` with two vCPUs | None of four such VMs had booted after 230 s |
| One vCPU in real time, for the containers | It took 144 s, with the CPU as full as before |

## A TSC measured at a fraction of its rate

The same consoles showed a second fault, which has nothing to do with a second vCPU. In 18 boots of 1,240 the kernel took its TSC of 2,596 MHz for one of 25 to 970 MHz.
It had measured against the PIT, whose counter wraps if the emulator is held up. It saw that the HPET disagreed, and believed the PIT. It discards its later, finer measurement if that differs by over 1%, so such a guest's clock runs 3 to 100 times too fast for good.
Given one of those rates, 543 MHz, the test of a guest with only busybox failed at once, with every reading outside its bound. Such a counter is far outside the 500 ppm of `envelope_max_ppm`, which a bound assumes.

The tests now measure this machine's TSC, and give the rate to every kernel as `tsc_early_khz`. All of 531 boots then had it to within 10 ppm. A VM that counts instructions is not told, since its TSC counts those.
`/proc/cpuinfo` would be simpler to read, but its MHz follow the core's speed on many machines.

## A slow flush in a VM that counts instructions

With `-icount sleep=off`, an idle guest's clock jumps to its next timer. `sleep 3` took 0.2 s. The guest is also idle while QEMU flushes its disk, so a flush of 0.2 s on a machine that is busy with builds could use up a test's limit of 3 s.
We did not see that happen. The disks of test_unit_bugs.py now have `cache=unsafe`, which changes nothing that the guest can see.

## What a failure says

The shell now fails as soon as the console has a panic or QEMU has ended, and the first line of its message ends with the console's last words.
Under libvirt a panic used to reboot the VM, whose new greeting could pass for the success of the command that had been sent.

## The margins of the other waits

We ran every test that boots Linux once or more after these changes, and noted how much of its limit each `wait_for` used. All passed.

| wait | used | why it stays |
|---|---|---|
| The daemon lets go of a deleted region | 5.2 s of 10 | 5 s of that is the daemon's own timer, on any machine |
| A guest loses its bound when its region is deleted | 4.0 s of 10 | That is two of the judge's looks, of 2 s each |
| A fed clock is right again after a step back | 5.3 s of 10, and 7.4 s of 30 | That is the length of the step |
| Midnight comes | 23 s of 90 | The test set the clock to 22 s before it |
| The agent repairs its store | 4.0 s of 15 | A machine would have to be nearly four times slower |

Every other used under a fifth.

The guest's own limits remain: the units allow 10 s for a start, and the daemon's watchdog 1 s. A VM that runs in real time would meet those on a machine several times slower.

Three tests of mixed releases sent SIGSTOP to an agent, and went on as if it had stopped. They now wait until it has. None was seen to fail.
