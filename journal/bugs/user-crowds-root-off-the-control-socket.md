# A plain user that asked the control socket in a loop crowded root out of it

Found by the tester of the guards, on the programs of 0.4.0.

## How it showed

6 of root's 10 saves failed with "No buffer space available", and the agent used 0.9 of a core.

## Cause

All users shared one listen queue, and were told apart only after `accept`.

## Fix

Owners have a second socket, of mode 0600, which the tool tries first. Other users' connections are taken 4 ms apart. They can still crowd out each other, and a tool of 0.4.0 knows only the first socket.

The tests are in tests/common/control/test_sockets.py. Its fuzzer also found that the readers' socket left a client that wrote to it waiting; it now hangs up after the loan.
