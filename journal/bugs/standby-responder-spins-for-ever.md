# A responder of the standby spun for ever

**Fixed** before any release had it. Found by [the cell's benchmark](../cell.md), on an overloaded machine.

## How it showed

A standby ignored SIGTERM in an upgrade, twice: for 10 s and for 60 s, after which it was killed. The second time, its main thread was waiting to join one timing thread, which was running.

## Cause

We found it by reading, since 125 further restarts on a calmer machine did not bring it back for a debugger.

A responder that has been called serves until its real-time turn is over, and a thread at normal priority has no turn that could end. A standby's responder gives up its priority whenever it was off duty in its last turn.
So one could be called, give up its priority, find the daemon late again, and then serve for ever. It kept no house meanwhile, so the packaged watchdog would have killed the standby after 2 s. No other loop of a responder can outlast a request to stop.

## Fix

The answer to a call lasts only while the responder has its priority.

No test guards it. It takes a call, the daemon's return and its next lateness within one turn, and a responder does not run on scripted time. The benchmark reports a standby that outlives its signal.
