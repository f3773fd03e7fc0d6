# The host's doctor is healthy beside a VM that has lost its region

**Found by** the tester of the operator's tools.

**How it showed.** A provisioned VM's region was deleted, and it had no bound. `status` had no row for it, and `doctor` exited 0.

**Cause.** The tool knew the folder's files and libvirt's VMs. Only the daemon still heard that guest.

**Fix.** The daemon lists such guests in the file `without-region`, which exists only while there are any. The tool reads it while a daemon runs, and gives each a row and a broken link.

A daemon that starts later cannot hear such a guest, and keeping the name would call a VM broken that has been shut down since. So if `daemon.lock` lists a lost region, the tool searches for its holders, as `mark` does. It finds those of the processes that its user can read.
`test_the_next_daemon_knows_of_a_guest_without_its_region` shows that.

**Where else.** The metrics and the log already had these guests.

**Test.** `test_a_guest_that_runs_on_without_its_region_is_broken`, in tests/tools/cli/test_doctor_hidden.py.
