# The daemon's watchdog did not notice one hung responder among four

Found in the review of the design of 0.4.0 (design-review.md).

## How it showed

With one responder stopped by ptrace, the daemon went on telling systemd that it was well. One that hangs while it updates UTC holds up the others' updates for good.

## Cause

The daemon looked at the sum of the four heartbeats.

## Fix

It falls silent once any responder has stood for 2 s and 8 looks, and systemd restarts it. A responder that is only starved is moved to a working core after 200 ms, as before. Until then it can still hold up UTC, whose bound grows meanwhile.

The test is tests/daemon/test_hung_responder.py.
