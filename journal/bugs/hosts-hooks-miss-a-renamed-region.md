# The host's udev rule and sleep hook missed a libvirt VM whose region had been renamed

**Found by** the tester of the fixes to the packages, by comparing `cotime-host --mark-guests` with the command that [it replaced](cpu-rule-misses-moved-regions.md).

**How it showed.** A process mapped a VM's region as QEMU does, between the hook's steps. The region then lost its name. Each command exited 0, and the table says whether it wrote to the file that was mapped.

| the region | `cotime mark --all` | `--mark-guests` | `--sleep-hook pre` |
|---|---|---|---|
| is in place, is deleted, or its folder is | yes | yes | yes |
| is renamed, or its folder is | yes | no | no |
| is given to QEMU's user, and deleted | yes | no | no |

So with no daemon, such a guest kept its bound through a suspend of the host or a CPU that came online. For the udev rule this was new; the sleep hook had it before.

**Cause.** QEMU knows its region by an alias that is deleted once it runs. A file that has another name or owner is taken for that VM's only if the hook's record of the launch says so. The tool read those records, and the daemon's program did not.

**Fix.** Both find their guests with `vm::SoughtGuests`. They now also call such a guest by its name, not by its VM's UUID.

**Test.** `test_the_hosts_hooks_reach_a_vm_whose_region_has_lost_its_name`, in tests/daemon/test_lesser_users.py.
