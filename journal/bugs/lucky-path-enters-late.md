# On a path where quick exchanges are rare, SYNCED could take over 3 s

**Found by** the simulator, on 3 of 38,000 drawn hosts.

**How it showed.** On drawn path 1260881366, each direction jitters by 2.8 µs above a floor of 0.4 µs or more. One guest is SYNCED 3.54 s after its boot. Its readings are honest HOLDOVER meanwhile.

**Cause.** Only lucky exchanges prove 1 µs there, so the margin is short and must hold for a trial of 1 s. Each time that it runs low, the trial starts again. Ending the trial after 2 s, as on a quick path, brought that boot to 2.03 s.

**What was tried.** Each rule that ends the trial early lets guests in that then drop out, and a dropout can stop a machine. The counts are for 400 drawn hosts, from seed 1260881000.

| the trial ends 2 s after the first samples | recoveries over 3 s | avoidable dropouts | tests against flapping that fail |
|---|---|---|---|
| only on a quick path | 1 of 10,182 | 0 | 0 |
| on any path | 0 | 7 | 5 |
| unless SYNCED has been lost from a short margin | not run | not run | 1 |
| the same, and only with 100 ns of room | 0 | 5 | 1 |

**A first fix.** From 2.5 to 3 s after the first samples, the trial could be made up of pieces. The first column is for that one path, with 200 hosts of other luck.

| the pieces add up to | recoveries over 3 s, of 4,310 | avoidable dropouts on 1,000 drawn hosts |
|---|---|---|
| no such rule | 230 | 0 |
| 2 s, which was taken | 68 | 0 |
| 1 s | 0 | 2 |
| anything, from 2.7 s | not run | 4 on 400 hosts |

One second would close this bug, but would cost dropouts some twenty times as often as SYNCED is now late.

**With [streams](../streams.md)** the same 200 hosts have 2 late recoveries of 4,596, where they had 69 of 4,308. The ring is not streamed. On it alone, 51 of 1,367 are late, before and after, so the test now uses that.

**Other late recoveries.** Those of 3.31 s on two cores, and 3.14 s in a boot of 1,024 guests, were live runs that left no seed. The first lost 7.9 s of CPU in 17 s. They are not traced.
Path 700082 and the faults of seed 3867186335 were listed for a dropout just after the daemon's return. On paths.toml and fleet.toml, neither gives an avoidable dropout now, with 0.4.0 or after it.

**The opposite also happens.** On 1 of 6,000 fresh drawn paths, seed 325239250, a guest entered on lucky exchanges at a bound of 880 ns, and dropped out 1.1 s later. The checker calls that avoidable. 0.5.0 has none on those paths.

**Fix.** The 3 s now [come before the dropouts](../entering-in-time.md), and the trial is one second in pieces. On the ring, 100 hosts have no late recovery of 2,400, where they had 77 of 2,131.

**Tests.** `test_a_path_of_lucky_exchanges_is_synced_within_3_s` and `test_that_path_is_synced_within_3_s_whatever_its_luck`, in tests/sim/virtual/test_fleet.py.
