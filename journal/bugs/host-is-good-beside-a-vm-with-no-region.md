# A host was good while one of its VMs had no region

**Found by** the tester of the operator's tools.

**How it showed.** A VM was launched with a blank device, or its region was deleted while the daemon was down. It ran in HOLDOVER, and the whole host's audit said good.

**Cause.** The roll counted regions, and not guests.

**Fix.** It counts those that run without one too. A starting daemon searches for the holders of any region that went in its absence. If it may not, and that was a VM's, it counts one guest more until root's `mark --all` has found no holder.

**A record that does not go back to the boot** at first raised no doubt. A second reader refused that for a lost `daemon.lock`, and the tester met it on every host that had been upgraded from 0.6.0.
A region that any record lacks now counts, and so does the loss of the record itself. That only makes the audit unknown, until a search has seen every process. It is too little for an alarm in `cotime status`.
A daemon that made the record anew entered only the regions in its folder, so its successor forgot a lost one, as the same tester found. It now enters those that are still held too. If it cannot tell, as for a file of root's, it notes that a record was lost. A tester of that fix showed that this note must be carried over too.

**Cost.** The packaged daemon may not search. So after a loss of `daemon.lock`, or a change of the setting `regions`, the host is unknown until root's `mark --all`. The doubt about a region [outlasts its VM](ended-vm-keeps-its-host-unknown.md).

**Open** for a daemon without root, if the guest is a process whose agent stays down while an application runs on. Such a guest leaves the same files as one that was shut down in the outage.
Doubting those was built, and made the host unknown for the rest of its boot after each such shutdown. The guest's own audit says unknown.
It is also open for any guest whose region goes with `daemon.lock`, `timescale` and the host's state folder. The next daemon then finds what the first of a boot finds on a new host. If either copy of `timescale` is left, the audit says unknown.
Both are limits. In each, two histories leave the same files to a daemon that can read no process, and the other history is plain use: a shutdown, or a new host.

**A change of `regions`** left the guests of the last folder uncounted, since root's search took that folder for another daemon's and ended the doubt.
With [a patch](../../experiments/witnesses/last-folder.patch), the search took a folder for this host's if its link `events` led to the same logs. It lost: the daemon makes that link only after its first search has begun, and `cotime mark` uses the same search to void what it finds.
**Fixed** by `last-regions` in the state folder, which lists the folders of this boot. A guest that has a region in one of them, and none in the present one, counts as running without a region. That needs neither root nor a search.
Release 0.7.0 kept no such list, so change `regions` before or after the upgrade, and not with it. The list goes with the state folder, so a guest that was left behind is missed if that is lost or changed too.
The old region of a guest that has moved counts again once that guest shuts down, which is then logged as a deleted region. The daemon cannot tell that from a guest which never left the old folder, so `cotime doctor` says to remove the old region.

**Tests.** `test_a_host_is_not_good_while_a_vm_runs_without_a_region`, tests/daemon/test_lost_lock.py and tests/daemon/test_guests_without_regions.py. `test_no_host_is_good_while_an_application_outlives_its_region` and the case with both copies of the timescale are expected to fail. Both assert that the guest's own audit is not good.
