# The grandmaster's quality, and hardened time daemons

## The problem

A publisher of sampled values must put `smpSynch` in each frame, and that rests on the grandmaster's class and accuracy. 0.7.0 had no field for the accuracy, and under linuxptp no figure for the host's error.
Trials found two more gaps. Under `timemaster`, with a grandmaster of class 6, the class was 1, which is chronyd's stratum. And a chronyd with `cmdport 0` looked like no time daemon at all, so the doctor said `ok` when its server was gone.

## Where it goes

The translation had two spare words. One holds the grandmaster's identity, and the other its class, its accuracy and the estimate. Zero means unknown, and agents do not touch the page, so releases mix in any order.
We ran the three other pairs of daemon and agent, each with both libraries. With 0.7.0's daemon the new call gave the identity and the class, and `smpSynch` 0.

| choice | what lost, and why |
|---|---|
| Under timemaster, `source` still names chronyd, and the grandmaster is in the new struct | Naming ptp4l there would have shown old libraries the class too. But the manual promised chronyd's answer when ptp4l only measures, and a program may compare that id |
| The caller passes its own error and the limit | The call could take the translation's bound by itself. That is unbounded 20 ms into a restart of the daemon, which a cycle rides out, so relays would block in just that outage. And the limit is the receiver's, not ours |
| `GLOBAL` needs the announced accuracy to fit too | Going by the class alone would trust a ptp4l that was merely given `clockClass 6`, and announces an unknown accuracy |
| The estimate is the worst offset of 8 s | The last offset passes through zero all the time. A mean plus some deviations needs more samples than two a second give, and sounds like a confidence that it is not |
| It is named `unproved_error_ns` | `estimated_error_ns` is already the kernel's figure, and stands beside a proved `error_ns` too easily |
| Through a ptp4l, chronyd's root distance is left out | For a reference clock that is mostly the `delay` in its configuration, and not a measurement |

We did not have the text of IEC 61850-9-2 or 61869-9. The rule for `smpSynch` is our reading of their common use, and the manual states it whole. It has not been tried against a relay.

## Two ways to a false `GLOBAL`

The first version gave `GLOBAL` in two cases where it knew better.

- With hardware timestamps, ptp4l steers only the card. If phc2sys is missing and an NTP client keeps the system clock, as Debian's systemd-timesyncd does by default, the kernel still says `synchronized`. The estimate was then the card's few nanoseconds.
  The kernel shows who wrote to it, since linuxptp states no error and leaves the phase-locked loop off. So an NTP client's own estimate is now added, and one that states none leaves no estimate.
  We did not drop the estimate for every NTP client, because chronyd may follow that very card. It remains a guess: it cannot show that the client's servers agree with the grandmaster.
- With the agent dead and a constant for `own_error_ns`, the answer stayed `GLOBAL` in HOLDOVER. The call reads the clock anyway, so outside SYNCED the clock's bound now counts if it is wider.

## timemaster

timemaster runs one ptp4l for each domain and interface, and names chronyd's reference clock `PTP` plus that ptp4l's number. So chronyd's choice says which one to ask.
Asking all of them at each turn would keep a watch on each one's samples, but one that hangs would then delay every answer by 2 s. We ask only the chosen one.
Just after a switch that watch knows nothing. We had planned to say `unknown` until it did, which would have put `smpSynch` to 0 at each change between two sound grandmasters. chronyd's own polls show that samples come, so they stand in.

## Who may ask

| time daemon | way | why not otherwise |
|---|---|---|
| ptp4l 4 | Its own socket, then the deputy, then the read-only socket | We expected the read-only one to replace the deputy. But Debian 12's linuxptp has none, and every ptp4l of a host takes the same one by default, so the last to start would answer for all |
| chronyd with `cmdport 0` | Its socket, through a second deputy that runs as `_chrony` | The daemon reads what guests write, and must not be able to step the clock. ptp4l's deputy would have needed `CAP_DAC_OVERRIDE` and a writable `/run`, which is nearly root. A warning alone leaves `smpSynch` at 0 for good |
| anything else | It is `unreachable` once the kernel says that somebody keeps the clock | The packaged daemon cannot see other users' processes. This one rule covers ntpd, systemd-timesyncd and sockets in unusual places. It costs such hosts a warning until they set `time_source = "off"`. The state is kept for the daemon's life, since at first the warning ended just when the kernel's word ran out |

chronyd cannot reply to an abstract address, so the reply socket is a file in `/run/chrony`, as chronyc's is. That folder is chronyd's, so the socket's mode is set without following links.

## What was run

The tests use Debian 12's timemaster, ptp4l 3.1.1 and chronyd 4.3, and Debian 13's linuxptp 4.2, in namespaces where they cannot steer a clock. `utc_two_hosts` runs both deputies' units under systemd.
Not run: hardware timestamps, AppArmor's profile for chronyd, and linuxptp after 4.2. Those can demand signed requests, which shows as `silent`, as a mock that ignores requests does. Their folder `/run/ptp` was tried with 4.2's settings.

The call costs what the standing does, since both copy and check the whole translation. These are two runs on a busy machine, in ns:

| | the new call | a read | the kernel's clock |
|---|---|---|---|
| C | 118; 134 | 43; 41 | 30; 29 |
| C++ | 105; 132 | | |
| Python | 481; 337 | 238; 227 | 73; 79 |

At 4,800 frames a second that is under 0.1% of a core in C, so we added no cache.
