# A guest's kernel gave up its TSC after a move or a short pause

**Found by** the tester who read the sources of outside software.

**How it showed.** An emulated guest was restored with its TSC 15 ms behind its HPET, which stood in for `kvm-clock`. Its kernel withdrew the TSC, and the agent had no bound until a reboot. Every test's VM booted with `tsc=reliable`, and `qualify` paused for 2 s, which Linux excuses.

**Cause.** Linux compares its TSC with a second clock twice a second. It stops only if the CPU has `tsc_adjust` as well as `invtsc`, and few sockets (`check_system_tsc_reliable`). Few of QEMU's named models have that feature.
QEMU sets `kvm-clock` back to its value at the stop when a VM continues, while the TSC runs on. In a migration it reads the TSC at the stop, and `kvm-clock` again at the end (hw/i386/kvm/clock.c). We read both files again. That Linux 6.1 is spared, and 6.3 is not, is the tester's reading. Nothing ran under KVM.

**Fix.** The guest's package gives GRUB the argument `tsc=nowatchdog` in a VM that does not run the daemon, and says so if it cannot. `qualify` adds a pause of 0.1 s, after which the guest must be SYNCED again.

| option | verdict |
|---|---|
| `launch` and `attach` add `tsc-adjust` | It fails with over four sockets, and libvirt makes each vCPU one. It would also change what `launch` prints, and each copy of Proxmox's hookscript refuses a VM whose stored arguments lack any of that |
| the agent ignores the kernel's verdict in a VM that is vouched for | It needs no reboot. But the same verdict says that two vCPUs' counters differ, and sysfs does not tell which it was. That risks a wrong time |
| the kernel argument | Chosen. It ends only the comparison that is wrong in such a VM |

**Cost.** A guest needs one reboot after the upgrade. One with another boot loader, or from the static tarball, needs the argument by hand. `qualify` takes 3 s longer.

**Test.** tests/packaging/test_kernels_watchdog.py boots with what the installed package gives GRUB, and without `tsc=reliable`. `test_a_guest_that_only_a_short_pause_leaves_in_holdover_fails` in tests/tools/qualify/test_pause.py has the short pause.
