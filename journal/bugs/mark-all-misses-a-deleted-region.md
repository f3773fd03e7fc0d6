# `mark --all` and the sleep hook missed a VM whose region was deleted

**Found by** the tester of the VMs.

**How it showed.** The region was deleted with the daemon down, and the VM's counter then froze for 3 s. Both commands exited 0, and the guest read SYNCED and 3 s wrong. `mark NAME` did reach it.

**Cause.** Both took the guests' names from the folder's listing. The sleep hook never looked for earlier files at all.

**Fix.** Both go through `regions::notify_guests`. It tells the present regions first, and then searches every process for files with the folder's prefix or its aliases' prefix. `mark` adds what the launch records know. Whoever cannot be told is named, and the exit code is not 0. Nothing is printed until all are told, since an output may block.

Our first version passed its own tests and still missed every VM under real libvirt, even by name. It moved an alias aside before deleting it, and /proc then showed QEMU's file under that random name. Only folders are moved aside now.

**Tests.** `test_a_running_vms_deleted_region_is_reached_with_no_daemon`, in tests/packaging/test_libvirt.py. `test_a_mark_reaches_a_deleted_region` and `test_the_sleep_hook_reaches_a_deleted_region`, in tests/daemon/test_marking.py.
