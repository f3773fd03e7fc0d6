# A host was good while one of its VMs had no region

**Found by** the tester of the operator's tools.

**How it showed.** A VM was launched with a blank device, or its region was deleted while the daemon was down. It ran in HOLDOVER, and the whole host's audit said good.

**Cause.** The roll counted regions, and not guests.

**Fix.** It counts those that run without one too. A starting daemon searches for the holders of any region that went in its absence. If it may not, and that was a VM's, it counts one guest more until root's `mark --all` has found no holder.

**A record that does not go back to the boot** at first raised no doubt. A second reader refused that for a lost `daemon.lock`, and the tester met it on every host that had been upgraded from 0.6.0.
A region that any record lacks now counts, and so does the loss of the record itself. That only makes the audit unknown, until a search has seen every process. It is too little for an alarm in `cotime status`.
Release 0.6.0 did not note which regions were VMs', so a process that left at the upgrade at first raised that doubt too. Its regions now count as VMs' only if the upgrade finds them with a second name, or as pmem.
A daemon that made the record anew entered only the regions in its folder, so its successor forgot a lost one, as the same tester found. It now enters those that are still held too. If it cannot tell, as for a file of root's, it notes that a record was lost. A tester of that fix showed that this note must be carried over too.

**Cost.** The packaged daemon may not search. So after a loss of `daemon.lock`, or a change of the setting `regions`, the host is unknown until root's `mark --all`. The doubt about a region [outlasts its VM](ended-vm-keeps-its-host-unknown.md).

**Open** for a daemon without root, if the guest is a process whose agent stays down while an application runs on. Such a guest leaves the same files as one that was shut down in the outage.
Doubting those was built, and made the host unknown for the rest of its boot after each such shutdown. The guest's own audit says unknown.
It is also open for any guest whose region goes with `daemon.lock`, `timescale` and the host's state folder. The next daemon then finds what the first of a boot finds on a new host. If either copy of `timescale` is left, the audit says unknown.
And it is open for a guest that stays in the last folder when `regions` changes, as the tester of the operator's tools found. Root's search ends the doubt, since it takes that folder for another daemon's.
With [a patch](../../experiments/witnesses/last-folder.patch), the search takes a folder for this host's if its link `events` leads to the same logs. The tester's case then gave unknown in 2 runs of 2, but the marked test still gave good. It is not kept: the daemon makes that link only after its first search has begun, and `cotime mark` uses the same search to void what it finds.
The same tester showed it for a VM that libvirt had not launched, under a daemon without root, in a boot that 0.6.0 had a part in. That release noted no loss that it saw, and an ivshmem region with no second name passes for a process's. To doubt every such boot would make each upgraded host unknown until root's `mark --all`.

**Tests.** `test_a_host_is_not_good_while_a_vm_runs_without_a_region`, and those from `test_a_daemon_that_cannot_search_doubts_a_loss_until_root_has_marked_all` on. `test_no_host_is_good_while_an_application_outlives_its_region` is expected to fail, and so are the test after it, `test_but_one_that_runs_on_is` and the case with both copies of the timescale.
