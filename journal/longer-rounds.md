# Longer rounds, and an idle host that looked busy

**Not kept.** These changes were [undone before the release](#undone-before-the-release). [Spot checks](spot-checks.md) describe today's rounds.

## The problem

[Three live runs](reviews/goal-figures.md) had `ferrowind.toml` worse than 0.5.0 on the ring alone: recovery in 272 ms against 212, and a median guest's p99 error of 120 ns against 106.
One drawn path in 6,000 had an avoidable dropout, where 0.5.0 had none.

The trials used `experiments/policies/switches.patch`, at f04ba87. Live runs had 24 guests on 8 cores of a quiet AMD EPYC VM, four hosts side by side.

## The slow recoveries were false alarms

We first suspected the responders' new priority. Without it nothing improved. The median guest was about as quick as before, but after about one pause in five, some guest took 280 to 390 ms.
A trace showed that this guest had taken its host for a busy one, and so waited for a margin of 400 ms. There were two causes.

- The first round after a marker has no gap before it. That was counted as a round a whole period early, which is a quarter of the jitter that marks a busy host. A few stalls did the rest.
- One gap of over 23 ms was enough by itself, and stalls alone made one of 26 ms. A first gap now counts from 31 ms. Gaps that recur count as before.

Virtual time shows it too, given enough pauses. These are means of the slowest of 72 recoveries, on 32 hosts.

| | ms | dropouts on 200 [harsh](entering.md) hosts |
|---|---|---|
| before | 207 | 115 |
| no jitter from the first round | 196 | 109 |
| ... nor from the second | 194 | 109 |
| none from the first, and a first gap counts from 58 ms. We kept 31 ms, which asks about as much margin as 0.5.0 did | 186 | 115 |
| jitter never counts; that rule is for guests under a quota, which this load lacks | 191 | 115 |

## More exchanges for a young proof, and on the ring

The ring, and a lane with floors, are not streamed, so a young proof there rests on two hurried exchanges a round. With 12 guests in virtual time, four more took the slowest recovery from 173 to 154 ms, and nine more to 146.
Four take as long as a stream, and are kept.

Each row is the median of seven live runs of 20 s, with 5 s of saturation. Errors are the median guest's.

| the ring alone | p99 error, ns | signed error while saturated, ns |
|---|---|---|
| 0.5.0 | 107 (103 to 109) | 20 |
| before | 111 (101 to 113) | 27 |
| ... with no priority | 114 (110 to 120) | 29 |
| four more hurried exchanges while young | 113 (103 to 121) | 25 |
| nine more of those, and always seven more plain ones | 96 (87 to 125) | 16 |
| nine more of those, and no allowance for delay variation | 121 (108 to 127) | 41 |

So the difference seems to lie in the saturated seconds, where a request waits for the daemon's scan. **We did not find what added those 7 ns.** Seven more plain exchanges take them away, and are kept. We did not measure their CPU time.

A daemon of 0.5.0 may reject a tenth request on the ring, and its alert would call that a flood. So the daemon now says how many it allows.

## A reserve for bad luck

Every rule that let a guest in sooner [had cost dropouts](bugs/lucky-path-enters-late.md). The cause was that a guest passed its trial at its greatest effort.
Now a SYNCED guest whose margin is short, and whose last round did not renew it, adds hurried exchanges. A steady slow path does not, since each of its rounds renews the margin.

The *hard* paths are the 999 slowest and most jittery of about 8,000 drawn from seed 1. The lucky path had 24 or 40 hosts.

| | hard: dropouts | avoidable | mean time outside, s | the lucky path is late |
|---|---|---|---|---|
| before | 2,514 | 0 | 11.8 | yes |
| a trial of 1 s in pieces, not 2 s | 2,688 | 1 | 11.4 | not run |
| ... and 9 exchanges in reserve | 2,419 | 0 | 11.2 | not run |
| ... 18 | 2,396 | 0 | 11.1 | no |
| ... 18, only below a margin of 100 ms | 2,659 | 0 | 11.3 | not run |
| 18, and any trial ends at 2.5 s | 2,863 | 7 | 10.3 | no |
| 18, 4 during the trial, and no pieces | 2,757 | 0 | 10.1 | no |

The last two let in guests that then drop out at each outage. We kept the pieces, with 15 in reserve, so that a round and its knocks stay within the daemon's rate limit.

## On fresh seeds

| | 0.5.0 | now |
|---|---|---|
| 6,000 drawn paths from 640000000: broken promises; hosts with an avoidable dropout | 0; 1 | 0; 0 |
| ... dropouts; mean time outside | 17,869; 5.15 s | 17,679; 4.76 s |
| ... the worst error, ns | 847 | 864 |
| the 982 hard ones of 8,000 from 710000000: late recoveries; avoidable dropouts; all | 1; 1; 2,528 | 0; 1; 2,445 |
| path 325239250 on 100 hosts: dropouts, none avoidable; the worst time outside | 377; 24.5 s | **565**; 22.8 s |
| `ferrowind.toml`, six live runs, the ring alone: recovery, ms | 213 (202 to 238) | 216 (202 to 240) |
| ... the median guest's median and p99 error, ns | 65; 106 (103 to 111) | 62; **110** (105 to 126) |
| ... the worst guest's p99 and worst error, ns | 127 (115 to 147); 221 (202 to 319) | **137** (127 to 147); **254** (202 to 283) |
| the lane: recovery, ms | 227 (195 to 250) | 217 (207 to 233) |
| ... the worst guest's p99 and worst error, ns | 100 (93 to 179); 222 (200 to 282) | 110 (87 to 263); 232 (199 to 311) |

So 0.5.0 has such avoidable dropouts too, and one in 6,000 was no difference. On path 325239250 guests were hardly ever SYNCED. They now enter more often, and so have more to lose in an outage.

The lane's errors seem to differ by chance. Six runs before these changes had it the other way round: 106 and 235 ns for 0.5.0, against 98 and 211. The ring's p99 is still a little worse.

## Each mechanism, switched off again

We hoped that streams had made some of `src/servo/sync` needless. This is before the changes above, in virtual time from seed 1. No row broke a promise.
A cell has the dropouts (avoidable ones), then the worst guest's mean time outside in s, p99 error and worst error in ns. An empty cell is unchanged.

| without | 128 drawn paths | 96, shared | 24 harsh hosts | 4 of ferrowind | unit tests that fail |
|---|---|---|---|---|---|
| nothing | 352; 5.09; 256; 272 | 100; 3.20; 280; 290 | 13; 4.20; 235; 306 | 88; 5.06; 30; 103 | 0 |
| the least margin of 50 ms | 352; 4.90; 255; 271 | 100; 3.05; 280; 290 |  | not run | 1 |
| the least worth of a margin | 388 (1); 4.56; 269; 287 | 101; 3.07; 280; 290 |  |  | 2 |
| the exception for wide envelopes |  |  |  |  | 2 |
| 60 ns of room to enter |  |  |  |  | 1 |
| the trial's end after 2 s |  |  |  |  | 1 |
| the trial in pieces | 349; 5.13; 251; 268 | 100; 3.21; 280; 290 |  |  | 0 |
| the hold-down | 352; 5.07; 256; 272 |  |  |  | 1 |
| useful rounds | 408 (4); 4.11; 291; 314 | 118; 2.73; 296; 306 |  |  | 4 |
| ... afresh after a silence | 350; 5.07; 254; 270 | 100; 3.21; 281; 290 |  |  | 1 |
| the memory of gaps | 352; 5.08; 256; 272 | 100; 3.17; 280; 290 | 26; 4.01; 247; 321 |  | 1 |
| fewer rounds on a busy host |  |  | 10; 4.20; 162; 272 |  | 1 |
| jitter as a sign of gaps | 352; 5.04; 256; 272 | 100; 3.18; 280; 290 |  |  | 0 |
| keeping a coasting model |  |  | 13; 4.24; 234; 306 |  | 1 |
| fewer rounds while unanswered | 351; 5.06; 256; 272 | 100; 3.19; 278; 286 | 13; 4.07; 240; 308 | 88; 5.07; 30; 103 | 1 |
| more rounds for a young line |  | 101; 3.23; 298; 310 | 17; 4.21; 285; 328 |  | 1 |
| forgetting a lead |  |  |  |  | 1 |
| no haste for a young proof | 352; 5.02; 258; 281 | 103; 3.19; 281; 289 | 12; 4.22; 190; 280 | 88; 5.06; 28; 102 | 5 |
| the wait after old evidence | 352; 5.02; 259; 294 | 100; 3.17; 279; 288 | 14; 3.79; 246; 308 | 88; 4.96; 31; 293 | 2 |
| the first step of 200 ns |  |  | 13; 4.20; 62; 77 |  | 0 |
| the leeway at an edge |  |  | 13; 4.24; 234; 306 |  | 2 |
| the fastest likely frequency |  |  |  |  | 1 |
| a side for an unsteered clock |  |  |  |  | 1 |
| setting a clock at the edge |  |  |  |  | 2 |
| keeping good rounds at a new side |  |  | 13; 4.25; 256; 318 |  | 0 |
| settling inside the interval | 352; 5.10; 255; 272 | 100; 3.22; 280; 290 |  | 88; 5.07; 30; 103 | 2 |
| no estimate in a vague interval |  |  |  |  | 0 |
| delay variation | 352; 5.09; 252; 267 |  | 13; 4.20; 237; 306 | 88; 5.06; 32; 103 | 1 |
| the holdover prediction |  |  | 13; 4.20; 234; 306 | 88; 5.06; 48; 103 | 1 |
| the earlier line |  | 100; 3.20; 271; 280 |  |  | 1 |
| less weight for thin rounds |  | 100; 3.20; 281; 290 |  |  | 1 |
| outliers | 352; 5.09; 261; 279 |  | 13; 4.20; 246; 311 |  | 3 |
| ending a block at a gap | 352; 5.09; 256; 273 | 100; 3.20; 278; 287 | 13; 4.20; 234; 306 | 88; 5.06; 68; 168 | 2 |
| one-sided jitter |  |  |  |  | 0 |
| doubt of an unlearned delay | 352; 5.09; 265; 295 |  |  |  | 2 |
| an abrupt fall of the round trip | 352; 5.09; 255; 272 |  |  |  | 0 |
| learning asymmetry | 352; 5.09; 264; 281 | 100; 3.20; 268; 277 |  |  | 14 |

We deleted none. Most guard a rare case that these loads lack, and a unit test shows it. Of the seven that fail no test, six are a few lines each, and this sample is too small to rule out a rare overshoot or a live effect.
The seventh, the first step, costs the harsh hosts 170 ns of p99, but overshoot is a promise. Delay variation gains little here, and about 10 ns live.
The earlier line and the learning of asymmetry make shared drawn paths 10 ns worse, and are there for long ramps and steps.

## Undone before the release

All the changes above were taken out again, and are in `experiments/longer_rounds`. Three checks failed with them.

- A live run of hard/slow-path.toml, seed 1267993429, had an avoidable dropout: a guest had entered too soon. We did not trace it. We blame the longer rounds since guests on such paths enter more often with them.
- A guest that floods the ring under 24 names got 189 requests answered each millisecond, and the daemon took a whole core. We take the larger credit of a booking for the cause.
- After its region was unplugged, a guest wrote to another program's device in `test_only_cotimes_own_devices_are_written_or_believed`, in six runs of six. That test passes at afa75ef, shortly before these changes. We did not trace it.

Without them, the slow path and the device's test each passed in one run. Much later we ran such a flood again, once, beside 24 guests. The daemon took 18% of a core with no flood, 30% with one name and 51% with 24. No guest dropped out, and all were back 0.24 s after a marker.
The device's failure was later [traced and fixed](bugs/agent-writes-into-another-device.md). To check that, we put the longer rounds back on the fixed code, without the changed rules of entry: `rounds-alone.patch`. That test then passed in six runs of six, and the rest of test_carriers.py in its one.
The fix for an idle host that looks busy after a pause went with them, since it had not been tested alone. It is the first thing to try again.
The release's figures were measured with the longer rounds, and not again without them.
