# `cotime doctor --cell` is late to see a jump of the time server

**Found by** the tester of the fixes to the time sources.

**How it shows.** The server jumped by 400 µs, and chronyd polled it every 4 s. The doctor said `healthy` for 15 to 27 s more.

**Cause.** The doctor goes by what chronyd says of its source. That chronyd needs several polls to believe a jump is inferred, and was not traced.

**What is left to try.** Nothing was tried.

**Test.** None yet.
