# Three ways to move a TSC are seen only afterwards

**Found by** the manual's list of limits.

**How it showed.** A guest writes a CPU register, a CPU of the host comes online, or the host's kernel withdraws its TSC. Until cotime notices, a reading has a bound that may be false. The last two were noticed only by a running daemon.

**Cause.** A reader has only the counter, the page and the region. Until somebody writes a marker, a counter that was moved looks like one that ran. So the marker must come first, and Linux announces none of these beforehand.

**Fixed in part.** What can be prevented is.

| event | now | what is left |
|---|---|---|
| A write through /dev/cpu/N/msr | The guest package loads the module with `allow_writes=off`, so the write fails. It would have cost the guest its bound until a reboot anyway | Root allows such writes again, or the module was loaded before the package came and the guest has not rebooted since. The bound then goes when the writer closes the file, or within a second |
| A CPU comes online | A udev rule marks every guest, so no daemon is needed | The kernel sends its event when the CPU is up, which is after KVM's part. Only a kernel module could come earlier |
| The host withdraws its TSC | Unchanged | The kernel does that when it finds that the TSC has *already* gone wrong, so nothing can come first. It sends no event, and so a program must poll. The daemon does, and systemd restarts it at once |

Taking the bound away whenever `msr` is loaded was the other option for the first. That would punish tools that only read, such as turbostat.

**What is left cannot be prevented from user space.** A withdrawn TSC has gone wrong before anybody knows. A CPU that comes online and a write to a register are root's own acts, and Linux asks no program before either.
**A driver that is built in** never gets the option, so writes were allowed there. We had thought that switching them off would overrule root. But the parameter reads `default` unless root has chosen, so a udev rule now turns that, and only that, into `off`.
The test loads the module without the option, which failed before the rule. No kernel with the driver built in was run.

**Test.** The tests in tests/packaging/test_vcpus.py show the refusals and the rules. The last is marked `moved-tsc-is-seen-only-afterwards`.
