# Talking to systemd without its library

## The problem

src/common/platform/supervisor.cpp sent systemd its datagrams by hand. Read beside sd_notify and sd_watchdog_enabled of systemd 252, it fell short:

| what | effect | now |
|---|---|---|
| `WATCHDOG_PID` was ignored | Started by another unit's program, cotime fed that program's watchdog and took its place as the main process | It sends neither, and starts no herald |
| `READY=1` was sent once, without waiting | If systemd's queue was full, it was lost, and a healthy program was killed when its start timed out | It is sent again with each sign of life until it has gone. The herald waits up to 2 s for room |
| The daemon gave a sign of life every 250 ms, whatever the limit | With a shorter `WatchdogSec`, it was killed after every start | It wakes at half the limit, if that is sooner |
| `WATCHDOG_USEC` was read loosely | `1s` was 1 µs, and a huge value overflowed | Only a positive number counts |
| Any `NOTIFY_SOCKET` was taken for a path | `vsock:2:9999` named a file in the working folder | An address that is neither absolute nor abstract is reported as a shortfall. Abstract names already worked, and now have a test |

## The options

libsystemd would be the usual answer. It loads six more libraries, among them libgcrypt and three for compression.
This is the CPU time of `cotime-guest --version`, as the median of 200 runs, alternately, on one core of a busy VM:

| | first | second | third |
|---|---|---|---|
| as it is | 3.47 ms | 2.18 ms | 2.22 ms |
| with libsystemd preloaded | 2.95 ms | 3.06 ms | 3.23 ms |

The first pair is probably noise. The others show about 1 ms, which is a quarter of what an agent's whole start is meant to cost. Loading it only under systemd would save that in tests, and never in a real guest.
sd_notify also waits for ever on a full queue. The agent's watchdog would then kill a healthy agent because systemd was slow. So we keep our own.

We meant to send `STOPPING=1` too. It is optional, and systemd 252 ignores `MAINPID=` from a unit that is stopping, on which the [herald](bugs/frozen-disk-hides-a-crash-from-systemd.md) depends. So it is not sent. The herald has [gone since](bugs/frozen-disk-delays-a-stop.md#fix).

tests/common/platform/supervisor_test.cpp and tests/daemon/test_hung_responder.py have the tests.
