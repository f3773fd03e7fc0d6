# A host was good while one of its VMs had no region

**Found by** the tester of the operator's tools.

**How it showed.** A VM was launched with a blank device, or its region was deleted while the daemon was down. It ran in HOLDOVER, and the whole host's audit said good.

**Cause.** The roll counted regions, and not guests.

**Fix.** It counts those that run without one too. A starting daemon searches for the holders of any region that went in its absence. If it may not, and that was a VM's, it counts one guest more until root's `mark --all` has found no holder.

**Cost.** The packaged daemon may not search. So a VM's region that is deleted by hand in an outage makes the host unknown until then.

**Open** for a daemon without root, if `daemon.lock` went too, or if the guest is a process whose agent stays down while an application runs on. Such a guest leaves the same files as one that was shut down in the outage.
Doubting those was built, and made the host unknown for the rest of its boot after each such shutdown. The guest's own audit says unknown.

**Tests.** `test_a_host_is_not_good_while_a_vm_runs_without_a_region`, and `test_a_daemon_that_cannot_search_doubts_a_loss_until_root_has_marked_all`. The one after that is expected to fail.
