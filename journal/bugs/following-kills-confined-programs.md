# A read that followed a new page killed confined programs

**Found by** the tester of the clients.

**How it showed.** After a lost page, a program died of SIGSYS if it had a filter and no `/proc`, or if its reading thread had as many filters as the opening one, but others. One that read on a signal stack of 8 KiB died of SIGSEGV.

**Cause.** An unreadable `/proc` counted as no filter, and equal counts as equal filters. The scan of `/proc` had a buffer of 4 KiB, beside two paths of 1 KiB, so that read took 7,640 bytes of stack.

**Fix.** A read opens a socket only where [the filters are known to allow it](../../docs/internals/clock-page.md#following). It scans `/proc` in pieces of 256 bytes, and hands the kernel the paths in place.

**Tests.** The first three of tests/clock/page/sandbox_test.cpp.
