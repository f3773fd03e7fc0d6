# A guest that wrote over an unlisted ring kept the daemon from starting

**Found by** the tester of the guards.

**How it showed.** The daemon exited 2 if `provision` had made the ring, if `daemon.lock` had been deleted, or if a copy had replaced a VM's ring.

**Cause.** Such a ring was not on the list of accepted files, so it was judged by its header.

**Fix.** A VM's ring is known by its size. A daemon that makes a new list enters the files that it is serving.

**Tests.** `test_a_ring_that_a_vm_has_written_over_stops_no_daemon`, in tests/daemon/test_marking.py.
