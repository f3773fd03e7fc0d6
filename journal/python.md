# Python at plant rates

## Problem

Through ctypes a sample cost 9.6 µs, half a core at 50 kHz. And `wait_until` gave the verdict that the library had reached before the thread got the interpreter back: ON_TIME, 5.3 ms late, beside one busy thread.

## Options

| option | why not |
|---|---|
| ctypes with array calls | `now()` stays at several microseconds |
| pybind11 | not measured. It is a further build dependency, and its dispatch would not make the named tuple any cheaper |
| the stable ABI | it has the buffer protocol only from 3.11, and 3.10 was promised |
| **CPython's own API** | about 500 lines, none of them logic |

`Reading` stays a `NamedTuple`, since programs unpack it and call `_replace`. Its constructor is Python code, so the extension allocates the tuple and fills it directly.

The wait runs `cotime_wait_step` without the interpreter, takes it back, and runs one more step on a fresh reading. So the rule for ON_TIME is still written once. The outcome's enum
member is looked up at import, because calling the enum is Python code and could hand the interpreter away again.

An array call keeps the interpreter unless it has 100,000 samples. Giving it up for 40 µs of work can cost a 5 ms wait to get it back.

## Signals

The kernel may give a signal to any thread, but only the main one runs Python's handlers. So each wait of the main thread borrows the program's `signal.set_wakeup_fd`, and gives it back with every byte that was meant for it.
That turns `warn_on_full_buffer` back on. On a cycle that threads share, it also makes the wait end about 4 µs later.

# The watch

A descriptor that the agent signals would be silent exactly when the agent is dead, and a thread in the library breaks programs that fork. A timer needs neither, because `cotime_synced_until` only
moves later: a timer set for the old value can ring early, but never late. Disruptions cannot be foreseen, so they are polled at an interval that the application chooses.

No timer runs on CLOCK_MONOTONIC_RAW, and chrony may slow the others by 8%, which is 2.4 s of a 30 s margin. So the timer is set for seven eighths of what is left, again and again. That costs about five
early wake-ups on the way to a real warning, and none while the margin keeps growing faster than the interval.
