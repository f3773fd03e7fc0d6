# Three ways to move a TSC are seen only afterwards

**Found by** the manual's list of limits.

**How it showed.** A guest writes a CPU register, a CPU of the host comes online, or the host's kernel withdraws its TSC. Until cotime notices, a reading has a bound that may be false. The last two were noticed only by a running daemon.

**Cause.** A reader has only the counter, the page and the region. Until somebody writes a marker, a counter that was moved looks like one that ran. So the marker must come first, and Linux announces none of these beforehand.

**Fixed in part.** What can be prevented is.

| event | now | what is left |
|---|---|---|
| A write through /dev/cpu/N/msr | The guest package loads the module with `allow_writes=off`, so the write fails. It would have cost the guest its bound until a reboot anyway | Root allows such writes again, or the module is built in or was loaded before the package came. The bound then goes when the writer closes the file, or within a second |
| A CPU comes online | A udev rule marks every guest, so no daemon is needed | The kernel sends its event when the CPU is up, which is after KVM's part. Only a kernel module could come earlier |
| The host withdraws its TSC | Unchanged | The kernel does that when it finds that the TSC has *already* gone wrong, so nothing can come first. It sends no event, and so a program must poll. The daemon does, and systemd restarts it at once |

Taking the bound away whenever `msr` is loaded was the other option for the first. That would punish tools that only read, such as turbostat.

**Test.** The first two tests in tests/packaging/test_vcpus.py show the refusal and the rule. The third is marked `moved-tsc-is-seen-only-afterwards`.
