# `cotime status` crashed after it had printed its answer

**Found by** CI, once, in an emulated host whose two cores were full of endless loops.

**How it showed.** The whole answer was printed, and then "Segmentation fault". The kernel named a thread that read address 0x18 in the C library, at code that looks like the start of `pthread_rwlock_rdlock`.

**Cause.** This is inferred, since we have no stack. `status` asks libvirt on a thread that it gives up after 2 s. It then returned from `main`, and `exit` shut down libvirt and the libraries beneath it while that thread was still inside them.
Daemon and agent give up threads too, inside SQLite and spdlog.

**Fix.** All three programs end with `_exit`, once their own objects are destroyed and their output is flushed.

**Test.** `ProgramDeathTest.ShutsNoLibraryDownUnderADetachedThread`. It checks the rule, and does not repeat the crash.
