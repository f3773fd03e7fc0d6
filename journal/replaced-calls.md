# A replaced call keeps its contract

## The problem

Under `cotime run`, a timerfd rings early and `read` waits for the tick. The first design believed whatever the kernel had given it, under a plain mutex.
So [a child hung](bugs/run-forked-child-hangs.md), [a handler hung](bugs/run-handler-deadlocks-on-a-timer.md), [a stopped timer fired](bugs/run-stopped-timer-fires.md),
and a read that may not block waited [for milliseconds](bugs/run-slow-timer-blocks-a-loop.md) or [for an hour](bugs/run-read-waits-for-a-new-setting.md).

## The kernel's timer is only a bell

What has expired is kept in the library. After the kernel has answered, a read looks at that. If nothing is due it reads again, which blocks or gives `EAGAIN`. It does the same if the timer was set during its last wait.

A blocking read spends all but its last 300 µs in the kernel. So `SA_RESTART`, cancellation and another thread's setting work as they always do.
We weighed waiting in `cotime_wait_until` instead, as a sleep does. That cannot tell whether a handler had `SA_RESTART`, and would have to poll for new settings.

A slow timer used to ring early by 500 ppm of its period. The command now measures the drift, and the bell allows for just that. A blocking read also looks again half-way.
So does [a thread that polls it](bugs/run-polled-timer-is-ready-too-soon.md).

A timer is known by [an identity](bugs/run-timer-is-early-through-a-duplicate.md) that all its duplicates share.

## Why there is still a lock

| option | outcome |
|---|---|
| No lock: after each setting of the kernel's timer, look whether the state has changed, and set it again | Not built. A reader that loses its CPU between the two leaves its stale bell in place of the program's setting, for as long as it is away |
| **A lock with none of the mutex's hazards** | It covers a few system calls and no wait |

It is a futex that inherits priority. Its holder blocks all signals but faults, and cannot be cancelled. Its word lies in a page with `MADV_WIPEONFORK`, which also serves forks that run no handlers.

We took `pthread_setcancelstate` to be enough. But an asynchronous cancellation whose signal is already on its way acts regardless, and the next call on that timer hung. The holder now blocks that signal by the raw call.

## Who sends the signal of lost trust

A process still signals itself before a loop fires, since nobody else could be in time. The command covers the time between ticks. One word for each process decides which of the two sends it.

The command must not take a process id from the ledger. It may be of another namespace, or reused, or written by a program with fewer rights than the command.
So each process with a loop locks one byte of the ledger's file, and the command asks the kernel who holds it. A process that closes that descriptor, or is beyond the 256th alive, signals only itself.

## The test by difference

tests/library/run/test_drawn.py draws programs of threads, loops, timers, forks, execs, signals and timed waits. Each runs with and without `cotime run`, through markers and restarts of the agent.
It found two faults in the new code: a new timer took over the report's line of a closed one, and a child died, by our reading because the command signalled it just after `exec`.
Once its loops had pulses, one of 200 runs on crowded cores found a third: a sleep that a signal had interrupted was counted twice as off the schedule.
Its faults alternate, so that each seed meets both kinds. Only a third of the seeds have loops that skip, so that the others can be held to one firing on each tick.
