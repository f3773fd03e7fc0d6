# Asking the time daemon what it follows

A guest cannot tell that its host has lost the grandmaster, since the kernel keeps only the last word of whatever steers the system clock.
A first design is in experiments/time_source/ask.patch, which applies at b6d0f8e. It is unfinished, and is not in the product.

## The design

A thread of the daemon asks ptp4l or chronyd twice a second. The answer takes four spare words of the translation, and three reserved ones of `cotime_standing`.
Zero means unknown, so no size changes. An answer more than 3 s older than the guest's clock is unknown too.

- The state comes from ptp4l's ports, and not from `gmPresent`. In a trial made beforehand, that stayed true after the grandmaster died.
- Each question has a fresh socket, so that a late reply cannot pass for a new one. Its name is abstract, and needs no writable folder.

## What was tried

| trial | result |
|---|---|
| 100,000 seeded, damaged answers for each parser, under ASan and UBSan | Passed |
| A mock ptp4l, a real daemon and a guest | It has not been run. |
| Debian's ptp4l 3.1.1, in an emulated VM | Rightly unreachable before its start, and lost with no grandmaster. **It stayed lost for 25 s with a grandmaster,** though it measured offsets, so the test failed there |
| A real grandmaster's death or replacement; a real chronyd | Not reached |

The test used `clock_servo nullf`. That servo probably never locks, which would leave the port UNCALIBRATED. The patch now uses the PI servo, untried.

## What is left

That ptp4l made its socket `root:root` with mode 0660, and its manual names no read-only one. So the packaged daemon, which runs as `cotime`, cannot ask it. The patch asks nobody by default.
It also lacks the alerts, the runbook's entries, the manual, and tests of Python and of mixed releases. It lengthens Python's `Standing`, which would break a program that unpacks that tuple.
