# The goals, measured beside 0.5.0

Commit 78684ca and release 0.5.0 (ba1bd4e) ran in turn, three times each, on 32 quiet vCPUs of an AMD EPYC. Both ran under the former's suite, with `--brief --seconds 6`.
There were two series, each on a fresh VM. No case that finished had a wrong reading. [The manual](../docs/performance.md) has the medians and the targets.

## What went wrong

- The first series was meant to have the packaged priority. At that commit `--real-time` defaulted to `none`, which overrode each goal's own setting. The guests beside real-time loops gave it away, by never being SYNCED.
  The second series named the priority. It had no time for `512/boot`, `512/churn`, `24/on-4` and `24/on-2`, or for 0.5.0's smaller hosts. So the changelog's CPU for those compares across the series.
- Our time limits cut off `1024/on-4` and `ferrowind` at 48 s, in all six runs, and 0.5.0's reads at 30 s, in all three. They gave no figures, and nothing is known of their readings.
- `goal-own` and the runs of 10 minutes were not made.
- One crash in `512/crashes` again came [a second late](plant-load.md). Neither that nor the loops' longest hold-ups were traced.

## The columns

A line is one run. A host's begins with: dropouts; s outside SYNCED; guests never SYNCED; s after the boot, the pause and the restart; CPU in all and the daemon's, %; median bound and worst error, ns. `none` is not within 8 s, or no reading.

- `512` adds million stamps a second, and % of ticks fired. Then come faults a second, and the latest one's delay in ms. The churn ends with its slowest newcomer in s, and the newcomers' dropouts.
- `loops` adds hold-ups over 50 µs a second, the longest and the median in µs, and then the first two of those before cotime started.
- `agent` has only: CPU to start, ms; MB; threads; bound and error, ns.

## First series: no priority

The 512 and the 128 ran alone, and the others three at a time. 0.5.0:

    512/boot        0 0 0 1.41 0.653 0.825 120 33.1 103 237 12.3 61.9
    512/boot        0 0 0 1.52 0.687 1.04 112 33.3 107 174 12.6 64.1
    512/boot        0 0 0 1.33 0.766 0.845 102 30.1 105 162 12.6 65.7
    512/crashes     0 0 0 1.47 0.764 0.952 169 50.5 107 383 12.3 63.3 1.99 29.9
    512/crashes     0 0 0 1.35 0.778 0.881 154 46.6 101 186 11.9 60 1.99 29.4
    512/crashes     0 0 0 1.22 1.08 0.949 151 45.9 101 229 12.4 64.1 1.99 143
    512/churn       0 0 0 1.2 0.96 1.07 185 101 104 275 11.9 55.9 64 0.595 1.59 0
    512/churn       0 0 0 1.44 0.874 1.03 166 87.8 100 244 12.1 57.6 64 91.1 1.05 0
    512/churn       0 0 0 1.36 0.892 0.99 178 101 103 367 12 57.7 64 1.3 1.12 0
    24/on-8         0 0 0 0.356 0.204 0.233 6.07 2.01 98 106
    24/on-8         0 0 0 0.341 0.195 0.212 5.76 1.95 106 107
    24/on-8         0 0 0 0.349 0.191 0.217 5.94 2.02 104 94
    24/on-4         0 0 0 0.302 0.202 0.226 9.46 2.91 110 98
    24/on-4         0 0 0 0.321 0.205 0.228 9.17 2.78 109 107
    24/on-4         0 0 0 0.489 0.2 0.236 9.04 2.73 112 105
    24/on-2         0 0 0 0.463 0.268 0.302 16 4.14 124 98
    24/on-2         0 0 0 0.527 0.249 0.326 15.6 4 122 108
    24/on-2         0 0 0 0.468 0.246 0.27 16.1 4.1 122 111
    128/on-2        0 0 0 2.09 0.55 0.571 48.4 11.8 85 370
    128/on-2        0 0 0 2.29 0.718 0.66 51.3 12.3 117 394
    128/on-2        0 0 0 1.52 0.787 0.495 49.8 11.1 114 237
    256/on-4        0 0 0 1.24 0.477 0.534 47.6 11.1 117 133
    256/on-4        0 0 0 1.33 0.477 0.511 46.4 10.4 101 147
    256/on-4        0 0 0 1.3 0.506 0.59 48.1 11.2 102 155
    256/bare        0 0 0 1.79 0.77 0.913 50.8 11.4 94 191
    256/bare        0 0 0 1.89 0.889 0.86 54.8 12.3 102 197
    256/bare        0 0 0 1.84 0.729 0.993 55.4 12.5 104 325
    loops/staggered 1 40.9 23 none none none 39.7 5.14 131 78 0.361 38763 18.3 0 39.5
    loops/staggered 1 40.8 23 none none none 40 5.05 none 131 0.288 35091 17.9 0.228 50.1
    loops/staggered 0 40.8 24 none none none 40.3 5.28 none none 0.227 614 18.9 0 44.9
    loops/drawn     1 5.55 0 7.62 3.27 5.58 21.1 3.93 100 403 1.82 12971 33.2 0.152 59.3
    loops/drawn     0 0 0 2.26 2.12 1.95 21.6 3.91 109 395 0.933 23127 29.4 0.304 53.5
    loops/drawn     1 0.843 0 2.13 1.92 2.36 22.6 3.96 110 255 0.851 718 19 0 11.3
    loops/busy      0 40.9 24 none none none 21.3 3.8 none none 0.19 1040 18.2 0 49.7
    loops/busy      0 40.8 24 none none none 20.7 3.66 none none 0.129 1098 17.9 0 39.8
    loops/busy      0 40.9 24 none none none 21.2 3.79 none none 0.208 611 18.5 0.228 80.7
    agent           15.1 2.5 10 99 103
    agent           15.8 2.5 10 104 87
    agent           14.7 2.51 10 98 106

78684ca:

    512/boot        0 0 0 0.812 0.236 0.332 120 35 73 152 12.7 62.9
    512/boot        0 0 0 0.716 0.272 0.366 122 37.5 67 145 12.7 62.5
    512/boot        0 0 0 0.823 0.332 0.338 115 35.3 71 143 12.8 63.8
    512/crashes     0 0 0 0.808 0.249 0.349 145 42.1 74 170 12.7 62.8 2 1008
    512/crashes     0 0 0 0.824 0.223 0.29 155 49.8 69 147 12.7 64.7 1.99 32
    512/crashes     0 0 0 0.847 0.396 0.328 152 46.3 68 140 12.6 62.1 1.99 28.3
    512/churn       0 0 0 0.795 0.336 0.608 181 82 70 195 12.5 56.3 64 0.653 0.753 0
    512/churn       0 0 0 0.867 0.398 0.614 179 81.1 73 176 12.3 55.9 64 0.834 0.528 0
    512/churn       0 0 0 0.726 0.346 0.636 163 70.7 66 153 12.7 58.6 64 0.523 0.544 0
    24/on-8         0 0 0 0.305 0.135 0.152 6.5 2.4 70.5 127
    24/on-8         0 0 0 0.303 0.132 0.151 6.19 2.25 82.5 99
    24/on-8         0 0 0 0.243 0.132 0.164 6.03 2.13 66 90
    24/on-4         0 0 0 0.38 0.14 0.163 9.8 3.18 99 94
    24/on-4         0 0 0 0.368 0.145 0.198 9.67 3.11 98 103
    24/on-4         0 0 0 0.269 0.148 0.159 9.14 2.85 89.5 104
    24/on-2         0 0 0 0.488 0.179 0.189 16.5 4.51 61 86
    24/on-2         0 0 0 0.412 0.16 0.191 15.4 4.09 56 100
    24/on-2         0 0 0 0.378 0.212 0.238 15.8 4.15 105 96
    128/on-2        0 0 0 1.11 0.532 0.591 53.1 13.3 117 167
    128/on-2        0 0 0 1.12 0.42 0.462 52.6 12.6 111 140
    128/on-2        0 0 0 1.14 0.367 0.592 51.9 13 111 137
    256/on-4        0 0 0 1.08 0.415 0.442 48.6 12.5 62 164
    256/on-4        0 0 0 1.05 0.347 0.463 49.7 12.5 108 136
    256/on-4        0 0 0 1.13 0.437 0.494 48 12.2 85 136
    256/bare        0 0 0 1.47 0.927 0.983 58.7 14.6 62 155
    256/bare        0 0 0 2.06 0.805 1.21 53.7 13.2 68 198
    256/bare        0 0 0 1.76 0.818 1.06 57.1 14.1 101 162
    loops/staggered 0 40.8 24 none none none 40.4 5.59 none none 0.251 32605 18.5 0.228 61
    loops/staggered 0 40.9 24 none none none 39.9 5.32 none none 0.171 343 18.7 0.456 59.4
    loops/staggered 0 40.8 24 none none none 40.7 5.37 none none 0.202 1144 17.8 0 36.3
    loops/drawn     0 0 0 1.78 1.64 2.01 27 4.55 66 435 0.665 26024 17.7 0.152 65.2
    loops/drawn     0 0 0 1.79 1.95 2.36 15.6 3.23 67 183 1.03 695 19.6 0.456 59.6
    loops/drawn     1 0.988 0 2.86 2.63 2.77 24.1 4.65 106 345 0.908 1458 18.4 0.152 352
    loops/busy      0 40.9 24 none none none 21.3 4.05 none none 0.11 259 18.1 0 47.4
    loops/busy      0 40.9 24 none none none 20.7 3.67 none none 0.104 290 18.3 0.456 53
    loops/busy      0 40.8 24 none none none 20.6 3.78 none none 0.184 1580 16.8 0 48
    agent           11.5 1.06 6 59 82
    agent           10.7 1.06 6 60 94
    agent           11.8 1.08 6 58 100

## Second series: `--real-time daemon`, and `all` for the loops

These ran side by side, each on its own cores: both `1024` and `ferrowind`; then the three `goal/loops`, `256` and `128`; then `unchanged`, `loops` and `24`. The reads and the 512 ran alone. 0.5.0:

    1024/on-8       0 0 0 3.98 1.04 1.21 148 39.2 105 211
    1024/on-8       0 0 0 3.4 0.985 1.42 158 41.6 107 318
    1024/on-8       0 0 0 3.86 0.841 1.21 135 34.5 105 169

All the rest is 78684ca:

    512/crashes     0 0 0 0.773 0.383 0.33 172 63.7 72 157 12.7 65.1 1.99 31.4
    512/crashes     0 0 0 0.751 0.288 0.373 184 69.3 70 208 12.8 64.1 2 33.1
    512/crashes     0 0 0 0.775 0.232 0.335 159 58.2 69 184 12.8 67.4 1.99 29.7
    24/on-8         0 0 0 0.253 0.137 0.153 6.56 2.3 75 111
    24/on-8         0 0 0 0.285 0.138 0.169 7.13 2.59 87 106
    24/on-8         0 0 0 0.204 0.136 0.156 6.29 2.22 65 93
    128/on-2        0 0 0 1.25 0.507 0.431 45.8 15.1 80 231
    128/on-2        0 0 0 1.22 0.555 0.45 50.2 17.9 133 228
    128/on-2        0 0 0 1.16 0.486 0.441 40.9 12.6 57 106
    256/on-4        0 0 0 1.12 0.306 0.385 55.4 15.2 46 118
    256/on-4        0 0 0 1.32 0.399 0.397 72 22.6 77 136
    256/on-4        0 0 0 1.11 0.293 0.368 65.8 19.5 70 161
    loops/staggered 0 0 0 0.933 0.389 0.479 8.76 4.84 52 108 15.1 37449 33.4 0 43.7
    loops/staggered 0 0 0 1.91 0.342 0.382 9.21 4.35 73 155 17.4 37029 34.9 0 36.5
    loops/staggered 0 0 0 0.752 0.246 0.342 9.07 4.51 96 141 10.9 39420 33.9 0.228 189
    loops/drawn     0 0 0 1.03 0.304 0.329 11 6.28 64 118 169 40860 54.6 0.608 77.9
    loops/drawn     0 0 0 1.69 0.279 0.381 14.7 8.72 86.5 130 117 15191 39.5 0 31.8
    loops/drawn     0 0 0 0.76 0.456 0.351 13.5 7.55 83 391 15.3 37683 33.3 0 19.8
    loops/busy      0 0 0 1.52 0.439 0.45 12.5 8.11 73.5 96 18.5 2388 33.3 0.228 50.5
    loops/busy      0 0 0 1.92 0.342 0.546 14.3 9.77 104 115 21.3 44364 34.4 0 49.9
    loops/busy      0 0 0 1.5 0.397 0.383 12.6 8.68 69 109 10.9 1547 33 0.456 75
    1024/on-8       0 0 0 3.07 0.721 0.887 222 59.4 68 384
    1024/on-8       0 0 0 3 0.693 0.91 222 60 66 235
    1024/on-8       0 0 0 2.92 0.923 1.03 219 57.5 69 321

Reads, in ns, as median/p99.99:

    threads  clock_gettime  cotime_now  with UTC   stamp      counter
    1        26.9/100       31.7/191    40.4/190   31.1/191   21.6/90
    1        26.9/191       31.7/251    40.7/331   31.1/251   21.6/100
    1        26.9/611       31.7/561    41.2/641   31.3/601   21.6/281
    4        26.9/240       31.1/591    41.4/621   32.4/591   22.8/231
    4        26.9/240       31.2/641    40.6/691   32.3/661   22.8/231
    4        26.9/240       31.1/591    40.8/651   32.2/601   22.8/200
    16       28.5/240       35.6/1333   54.8/1383  35.8/1322  22.6/230
    16       28.6/301       35.6/1392   54.9/1443  35.8/1372  22.4/281
    16       28.7/250       35.9/1343   57.4/1473  40.7/1333  22.4/231

A read at 1 kHz took 70, 70 and 80 ns. At 50 kHz it took 50 ns in every run, as `clock_gettime` did at both rates. Bulk conversion took 1.88, 2.04 and 1.90 ns.

`unchanged`, with/without `cotime run`: median and p99 skew, µs; CPU, %; ms until in phase, and until SYNCED.

    cyclictest  0.173/202 21.8/240 12.7/2.31 104 158
    cyclictest  0.154/292 11.9/331 10.4/2.57 79.6 158
    cyclictest  0.118/226 5.24/270 8.74/2.36 73 141
    linuxcnc    0.198/87.1 34.5/123 13.1/2.57 126 189
    linuxcnc    0.138/124 10.6/190 11.7/2.8 89 168
    linuxcnc    0.163/92.3 3.43/126 9.21/2.4 69.1 143

`loops`, in ns, in the suite's order: the bridge's four batches, each in C and C++; CPU a tick, median and p99 lateness for a plain loop, epoll, and epoll on UTC; Python's three batches; its median and p99 lateness in a plain loop and in asyncio.

    1052 1052 1603 1613 4601461 4756390 138661268 139987444; 92301 287 607, 109418 252 32526, 102578 439 710; 1082 1293 4250034; 1663 36136, 1388 36729
    1012 1012 1443 1413 4406897 4417818 138994240 138497392; 112706 339 6640, 100548 299 830, 102567 464 916; 1643 2074 4222924; 2530 12749, 2479 14485
    712 712 911 912 4302904 4299126 141894916 140820930; 85082 240 464, 109779 246 1037, 107011 527 1303; 1082 1302 4085297; 2614 14567, 1788 5714

## When the daemon first took a priority

*Now* is the earlier commit 21e956d here, with the priority but no weight, and `--seconds 4`. These are medians and ranges of three alternating runs, with no dropout or wrong reading.

| guests on cores, and oscillator | | after a boot, s | after a pause, s | after a daemon's restart, s | worst error, ns | CPU, % |
|---|---|---|---|---|---|---|
| 24 on 8, shared | 0.5.0 | 0.31 (0.30 to 0.42) | 0.21 (0.20 to 0.22) | 0.36 (0.32 to 0.36) | 117 (109 to 175) | 7.2 (7.1 to 7.5) |
| | now | 0.29 (0.28 to 0.33) | 0.22 (0.21 to 0.24) | 0.35 (0.32 to 0.38) | 171 (97 to 230) | 7.1 (7.1 to 7.4) |
| 24 on 2, own | 0.5.0 | 0.87 (0.86 to 0.87) | 0.94 (0.79 to 0.96) | 0.86 (0.72 to 1.46) | 212 (186 to 368) | 51 (51 to 52) |
| | now | 0.60 (0.57 to 0.63) | 0.29 (0.29 to 0.31) | 0.50 (0.47 to 0.63) | 125 (121 to 135) | 39 (39 to 40) |
| 256 on 4, shared | 0.5.0 | **2.03** (1.83 to **2.08**) | 0.86 (0.85 to 0.89) | 1.05 (0.98 to 1.06) | 226 (169 to 282) | 55 (52 to 59) |
| | now | 1.68 (1.66 to 1.93) | 0.89 (0.78 to 0.92) | 1.10 (0.98 to 1.14) | 238 (228 to 264) | 78 (77 to 81) |
| 1,024 on 32, shared | 0.5.0 | **3.38** (2.98 to **3.63**) | 1.69 (1.45 to 1.82) | 1.83 (1.78 to 1.92) | 422 (405 to 427) | 139 (133 to 141) |
| | now | **3.26** (**3.20** to **3.57**) | 1.61 (1.59 to 1.75) | 2.03 (1.82 to 2.22) | 312 (309 to 365) | 189 (183 to 191) |
| 24 on an idle host | 0.5.0 | | | | 80 (78 to 83) | **5.0** (4.9 to 5.1) |
| | now | | | | 78 (77 to 84) | **5.7** (5.4 to 6.0) |
