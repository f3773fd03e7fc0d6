# A host's shutdown stops the daemon before its guests

**Found by** the tester of the operator's tools. A guest that took 8 s to shut down was in HOLDOVER throughout.

**Cause.** The unit had no order against libvirt's, so that it could hold nothing up at a boot.

**Fix.** It comes before `virt-guest-shutdown.target`, as the VMs themselves do, and so stops after `libvirt-guests`.

**Test.** `test_the_daemon_outlasts_its_cpu_and_its_vms_and_shares_its_settings`, in tests/packaging/test_units.py, checks that systemd has the order.

**Cost.** At a boot, `libvirt-guests` waits for one try at the daemon's start.
