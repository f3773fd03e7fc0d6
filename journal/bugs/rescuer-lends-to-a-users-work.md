# With the state disk hung, the rescuer gave priority 98 to threads that served a plain user

Found by the tester of the guards, on the programs of 0.4.0.

## How it showed

A user sent endless lines to the control socket. 64 threads ran at priority 98, and a 1 kHz controller at priority 50 had about 2,470 of 5,000 ticks over 1 ms late.

## Cause

The main thread touched the disk, and so counted as stuck. The rescuer then lends to every thread, and an overlong line was read for as long as it came.

## Fix

The main thread no longer touches the disk. Another user's line is read only up to the limit of 4096 bytes, and such connections are taken 4 ms apart, so there is little work to lend to.

The rescuer still lends to every thread when one is stuck. A command's thread shares the allocator's locks and the calibration's with the main thread, so leaving it out could leave the main thread stuck for good.

The test is `test_another_users_endless_line_is_cut_off_at_once` in tests/common/control/test_sockets.py.
