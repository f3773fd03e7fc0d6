# Stalls of the machine kept the daemon real-time

**Found by** a full run of CI, in which the daemon still had its priority 20 s after the last loop had ended. On a quiet machine that takes 8.5 s.

**Cause.** A responder rose, or stayed raised for up to 3.5 s more, if it woke 200 µs late while a guest had gone unserved for 16 ms. One stall of the host's own hypervisor brings about both at once, though no task is in the way.
We forced that by stopping the daemon for 40 ms at a time, and it then never came down. CI's own failure left no trace, so that it had this cause is an inference.

**Fix.** The 16 ms apply only if the kernel says that the responder spent most of its lateness [waiting for another task](fast-loops-keep-guests-unserved.md). Otherwise a guest must have gone unserved for 125 ms.
Lateness alone must still count in the end. On a real-time kernel a controller holds up a normal thread's timer, and the kernel counts no wait for that.

**Test.** `test_stalls_of_the_machine_do_not_keep_the_daemon_real_time`.

**Cost.** On a host with a real-time kernel, or with no such count, the first turn can come 110 ms later. We did not measure that.
