# An agent that stops beside a waiting disk keeps no time for 1.2 s

**Found by** the tester of the core. **Fixed.**

**Promise.** A guest keeps its margin through a restart of its agent, and no fault of a disk stops the time being served.

**How it shows.** Four agents had their state folders on an ext4 that was frozen, as for a backup, and each was asked to save. Each then got `SIGTERM`, and was started again once it had ended, as systemd does.

| the guest | its margin | the stop took | it was out of SYNCED for |
|---|---|---|---|
| own oscillator, quick exchanges | 1,912 ms | 1,215 ms | 0 |
| `max_unchecked_s = 1` | 927 ms | 1,242 ms | 342 ms |
| `envelope_step_ppm = 1` | 735 ms | 1,213 ms | 628 ms |
| `reference = "tai"`, with a limit of 1 ppm | 377 ms | 1,209 ms | 980 ms |

An own oscillator is promised only 400 ms. A disk that hangs did the same to a guest on `tai`. No reading was wrong.
On a sound disk the stop took 12 to 20 ms, and no guest left SYNCED. Nor did any after `SIGKILL` beside the frozen disk, so a clean stop costs more than a crash.

**Cause.** `Agent::run` stops the timing thread before the services are destroyed. `~DiskThread` then waits 1 s for the calibration's last write, and the event log's writer waits another 0.2 s.
The comment on the first wait says that time is still served meanwhile. That holds only in the daemon, whose responders outlive its services.
[An earlier fix](frozen-disk-delays-a-stop.md) measured these 1.2 s, but did not ask whether rounds went on in them.

**Fix.** The agent closes its sockets and ends its calibration keeper while the rounds go on. The event log needs the last rounds, so its 0.2 s still come after them.

**Test.** `test_an_agent_keeps_the_time_while_its_stop_waits_for_a_frozen_disk`, in tests/storage/store/test_ailing_disks.py.
