# The goals, measured beside 0.5.0

Each series ran on a fresh, quiet VM with 32 vCPUs of an AMD EPYC. A commit and release 0.5.0 (ba1bd4e) took turns, three times each, under the former's suite with `--brief --seconds 6`.
No case that finished had a wrong reading. [The manual](earlier-figures.md) has the latest medians and the targets. [The columns](#the-columns) are explained below.

## Release 0.6.0, at 3ea7571

In the first series, five hosts ran side by side: `1024/on-8` on 10 cores, `1024/on-4` on 5, the staggered and busy loops on 5, the 256s on 5, and the drawn loops and the 128 on 7. The cores beyond a host's own were for the benchmark's programs. Each 512 then ran alone.
The VM's CPUs waited for their host for 229, 388 and 1 s in 0.5.0's runs, and for 296, 1 and 1 s in ours. So the third runs are the fairest pair.

In the second series, `peers`, `24/on-8` and `cpu/24` had 9 cores. Each `ferrowind` and the firing had 8. `hidden`, `agent` and `cyclictest` had 4, and `outage`, `holdover`, `utc` and `recovery` had 3. The reads came last, on 23.
The waits were 54, 3 and 10 s for 0.5.0, and 4, 1 and 9 s for us.

### What went wrong in these

- **1,024 own oscillators on 4 cores had a dropout in every run.** No earlier series had that case, and [the work on dense boots](../dense-boot.md) tried its choices on 896. We did not record when the dropouts came, or how many guests had one.
- A † marks a run in which a killed daemon took over 200 ms to end. It waited for the disk, in `rq_qos_wait` or `__sync_dirty_buffer`. All five hosts shared that disk. Own oscillators then went without a daemon, so those five dropouts say little about 0.5.0.
- With 1,024 on 4 cores, 23 to 158 of 0.5.0's programs ended early in each run, and 3 did once on 8. That is probably why one figure for CPU is absurd.
- One crash of `512/crashes` came 0.5 to 1 s late in each of our runs, and once in 0.5.0's. The rate was still 2 a second.
- Loops at drawn phases were held up over ten times as often as by 0.5.0.
- `24/on-8` missed its CPU target, which it had met at 0836fba, and `cpu/24` and an agent's start were dearer than before. 0.5.0's were too, so the VM or the neighbours account for some of that. We did not measure what the [longer rounds](../longer-rounds.md) add.
- `cyclictest` had a p99 of 24 to 32 µs beside the other cases, where it has had under 9 alone.
- There was no time for `512/boot`, though each other 512 begins with the same boot. Nor did we run `paths`, `loops`, `calls`, `commands`, `cpu/256` or LinuxCNC. The latest drawn paths beside 0.5.0 are in [longer-rounds.md](../longer-rounds.md).

### Every run

The columns are [as below](#the-columns), and [as at 66629c2](#reads-scenarios-and-firing-at-66629c2). `ferrowind` has shared oscillators, and `own/ferrowind` is on the lane. The new ones are:

- `holdover` has the bound in µs, `utc` the added error in ns, and `bulk` the ns for a stamp. `recovery` has ms after a fault and after the boot.
- `peers` has: p99 error, ns; ms to sync; CPU, %.
- `reads/THREADS` has ns for the counter, `clock_gettime`, `cotime_now`, that with UTC, and `cotime_now`'s p99.99.
- `cyclictest` has, with/without `cotime run`: median and p99 skew, µs; CPU, %. Last come the ms until it is in phase after a pause.

0.5.0:

    512/crashes         0 0 0 1.75 0.899 1.04 173 51.6 101 300 12.1 57.1 2 30.5
    512/crashes         0 0 0 1.8 0.78 0.992 161 42 106 220 11.9 58.1 1.99 1032
    512/crashes         0 0 0 1.45 0.787 0.85 168 48.8 99 202 12.4 62 1.99 29.3
    512/churn           0 0 0 1.4 1.05 1.22 178 89.4 104 268 11.5 50.4 64 114 1.93 0
    512/churn           0 0 0 1.39 0.883 0.957 182 100 105 293 12 56.2 64 0.691 1.12 0
    512/churn           0 0 0 1.5 0.777 1.05 182 101 105 248 12 56.4 64 2.27 1.28 0
    1024/on-8           1 23.1 0 3.82 none none 149 41.8 97 213
    1024/on-8           0 0 0 3.51 1.17 1.58 172 44.6 96 359
    1024/on-8           0 0 0 3.08 0.903 1.25 137 35.2 96 166
    own/1024/on-8       0 0 0 4.23 1.06 1.25 326 80.9 156 257
    own/1024/on-8       1 7.83 0 4.88 1.3 1.24 354 78.1 163 370 †
    own/1024/on-8       1 3.37 0 3.88 0.89 0.987 296 77.9 154 180 †
    1024/on-4           1 51.8 27 none none none 151 50.9 99 414
    1024/on-4           1 51.3 19 none none none 221 51.5 93 568
    1024/on-4           1 51.2 35 none none none 145 43.7 102 311
    own/1024/on-4       3 50.1 23 none none none 309 76.2 169 562
    own/1024/on-4       3 50.6 39 none none none 267975076334 68 190 480
    own/1024/on-4       2 49.7 10 none none none 269 64.5 161 547
    loops/staggered     2 4.28 0 4.23 3.36 7.25 23.4 3.59 108 491 13.2 36344 30.1
    loops/staggered     2 2.05 0 1.73 1.86 2.32 41.6 6.26 220 513 14 35151 30.2 †
    loops/staggered     3 5.35 0 3.68 4.96 6.6 40.8 5.82 405 658 9.36 22230 23.8
    own/loops/staggered 4 9.94 0 4.9 1.53 1.41 43.8 7.1 424 580 18.3 4576 29.5
    own/loops/staggered 2 3.45 0 2.55 1.41 1.82 44.5 7.05 340 510 23.2 16467 31.8
    own/loops/staggered 8 9.97 0 4.02 none 2.55 42.9 5.68 436 574 17.1 40193 23.4
    loops/busy          0 0 0 2.68 1.07 1.09 22.9 5.01 236 440 18.1 3447 30.3
    loops/busy          0 0 0 3.07 1.03 1.12 24.5 5.19 194 513 21 17679 34.6
    loops/busy          0 0 0 2.21 1.09 0.996 22.7 4.59 296 546 15.9 25288 25.1
    own/loops/busy      0 0 0 2.7 0.507 0.443 23.8 4.39 386 380 25 5022 27.3
    own/loops/busy      1 7.31 0 4.82 0.516 0.605 24.8 4.78 344 459 23.1 30919 31.1 †
    own/loops/busy      0 0 0 2.25 0.519 0.588 22.5 3.65 372 530 23.7 31807 22.2
    loops/drawn         0 0 0 2.02 1.79 1.88 21.5 4.38 96 246 3.5 37113 26.6
    loops/drawn         0 0 0 1.58 1.03 1.42 17.3 4.13 97 335 4.45 34447 28
    loops/drawn         0 0 0 2.14 1.3 2.21 23.3 4.39 118 359 2.98 34986 19.7 †
    own/loops/drawn     0 0 0 3.59 1.09 1.52 47.9 6.68 157 338 7.1 15663 29
    own/loops/drawn     0 0 0 2.13 0.699 0.774 51.5 7.23 140 359 9.46 31546 30.6
    own/loops/drawn     2 6.83 0 2.7 2.63 1.41 42.4 5.81 140 558 3.14 23617 23.4
    256/on-4            0 0 0 1.54 0.48 0.571 59.5 14.7 103 186
    256/on-4            0 0 0 1.5 0.447 0.549 51.9 12.5 92 204 †
    256/on-4            0 0 0 1.4 0.46 0.482 48.9 11.6 97 131 †
    own/256/on-4        0 0 0 1.63 0.559 0.58 145 36.3 145 201
    own/256/on-4        0 0 0 1.77 0.506 0.722 154 39 147 345
    own/256/on-4        0 0 0 1.36 0.409 0.517 127 31 120 138
    256/bare            0 0 0 2.25 1.01 1.23 67.5 16.5 98 315
    256/bare            0 0 0 2.94 1.31 1.16 97.9 20.6 98 285
    256/bare            0 0 0 1.88 1.16 1.11 52.5 12.3 93 270
    own/256/bare        0 0 0 2.77 1.25 1.19 147 35.9 151 319
    own/256/bare        1 6.09 0 2.95 0.953 1.36 158 36.7 155 352 †
    own/256/bare        0 0 0 1.81 1.18 0.818 125 29.2 141 244
    128/on-2            0 0 0 1.34 0.828 0.625 52.9 11.9 120 241
    128/on-2            0 0 0 1.8 0.797 0.584 81.4 14.1 105 273
    128/on-2            0 0 0 1.26 0.444 0.58 46.1 9.27 82 110
    own/128/on-2        0 0 0 1.81 0.659 0.661 114 25.5 139 289
    own/128/on-2        1 11.9 0 2.41 0.515 0.701 118 25.4 130 357 †
    own/128/on-2        0 0 0 1.25 0.416 0.603 99.7 21.7 138 267
    24/on-8             0 0 0 0.304 0.189 0.222 7.89 2.94 106 94
    24/on-8             0 0 0 0.351 0.198 0.231 7.07 2.47 109 90
    24/on-8             0 0 0 0.377 0.198 0.219 6.89 2.47 89 118
    own/24/on-8         0 0 0 0.477 0.196 0.223 26 8.89 136 106
    own/24/on-8         0 0 0 0.442 0.182 0.207 25.4 8.8 138 114
    own/24/on-8         0 0 0 0.241 0.191 0.282 27.2 9.24 138 127
    cpu/24              0 0 0 6.88 2.13 74
    cpu/24              0 0 0 6.68 2.04 80
    cpu/24              0 0 0 6.65 2.08 76
    agent               17.6 2.52 10 90.5 82
    agent               17.9 2.5 10 98 94
    agent               16.8 2.51 10 97 101
    own/agent           17.9 2.64 10 115 110
    own/agent           16.9 2.64 10 116 111
    own/agent           15.8 2.64 10 118 106
    ferrowind           0 0 507 107 180 95 231 284
    ferrowind           0 0 565 105 173 95 231 331
    ferrowind           0 0 473 105 179 97 219 238
    own/ferrowind       1 0 5345 117 255 87 223 216
    own/ferrowind       1 0 5349 143 235 89 231 231
    own/ferrowind       1 0 5332 121 288 91 219 235
    own/ferrowind/ring  1 0 5341 135 327 116 239 233
    own/ferrowind/ring  1 0 5353 139 270 121 243 248
    own/ferrowind/ring  1 0 5287 131 274 111 239 240
    hidden              1 0 9490 783 992 135 734236932
    hidden              1 0 9467 799 1019 127 1457325839
    hidden              1 0 9561 767 986 139 693727722
    outage/daemon       30 231 0 0 76 87 296
    outage/daemon       30 591 0 0 92 105 320
    outage/daemon       30 562 0 0 94 104 329
    holdover            30.9
    holdover            30.4
    holdover            30.4
    utc/declared        10
    utc/declared        6
    utc/declared        7
    recovery/own-128    247 439
    recovery/own-128    251 314
    recovery/own-128    248 268
    peers/shared        33 218 5.9
    peers/shared        44 202 5.4
    peers/shared        38 196 5.6
    peers/own           30 210 55.4
    peers/own           42 200 54.3
    peers/own           34 201 56
    peers/chrony-plain  622 258 64.4
    peers/chrony-plain  725 257 61.1
    peers/chrony-plain  650 255 58.7
    peers/chrony-tuned  313 3281 58
    peers/chrony-tuned  223 3289 55.5
    peers/chrony-tuned  250 3299 51.3
    peers/ptp4l         1156 1796 110
    peers/ptp4l         18886 1803 110
    peers/ptp4l         19763 1758 98.8
    reads/1             23.5 30.8 57.2 248.6 872
    reads/1             21.6 26.9 41.1 155.5 421
    reads/1             22.3 29.0 50.8 220.9 461
    reads/4             22.5 29.3 269.5 589.5 20899
    reads/4             22.3 29.0 332.8 770.1 24886
    reads/4             22.8 29.8 359.1 841.3 12343
    reads/16            22.4 29.3 1180.6 2694.4 52768
    reads/16            22.5 29.5 1171.2 2744.7 44784
    reads/16            22.6 29.5 1163.4 2656.0 49011
    bulk                14.3
    bulk                14.1
    bulk                13.7
    1khz-fifo           0.604/3.44 0.146/99.9 0.312/15.4 0.479/15.1 0.021/18.5 0/30.9
    1khz-fifo           0.521/3.36 0.542/100 0.229/14.8 0.25/14.3 0/17.9 0/30.3
    1khz-fifo           0.208/3.43 0.063/100 0.125/17.7 0.125/16.8 1.17/20 1.92/38
    4khz-fifo           1.35/13.3 0.13/99.9 0.464/53.9 0.385/52 0.068/65.6 0.167/109
    4khz-fifo           0.26/13.1 0.037/100 0.125/40.6 0.115/39.1 0.026/52.9 0.01/84.7
    4khz-fifo           0.172/13.2 0.042/100 0.094/39.1 0.135/37.6 0.005/49.3 0.01/78.5
    stalls-fifo         2.21/3.37 2.77/98.8 2.44/13.8 2.33/14 0.104/17.7 0.042/30.2
    stalls-fifo         2.73/3.3 1.98/99 2.48/9.97 1.52/9.71 0.042/13.3 0.083/21.1
    stalls-fifo         1.83/3.21 1.42/99.2 1.67/9.52 1.6/9.31 0/12.8 0/19.4

0.6.0:

    512/crashes         0 0 0 0.562 0.249 0.282 178 49.6 70 153 12.7 62.5 2 1001
    512/crashes         0 0 0 0.542 0.26 0.222 154 46.9 69 160 12.7 66.6 2 1005
    512/crashes         0 0 0 0.506 0.261 0.283 155 51.6 66 133 12.8 66.8 2 463
    512/churn           0 0 0 0.609 0.279 0.41 169 79.4 66 153 12.2 55.1 64 27.2 0.964 0
    512/churn           0 0 0 0.565 0.286 0.44 160 75.2 68 139 12.6 59.4 64 0.644 0.599 0
    512/churn           0 0 0 0.538 0.197 0.292 147 72.1 66 135 12.7 60.7 64 3.38 0.538 0
    1024/on-8           0 0 0 2.25 0.673 0.835 172 42.4 61 296
    1024/on-8           0 0 0 1.64 0.449 0.528 132 30.4 58 181
    1024/on-8           0 0 0 1.91 0.517 0.565 137 32.8 74 160
    own/1024/on-8       0 0 0 2.6 0.701 0.834 288 67.8 117 188
    own/1024/on-8       0 0 0 2.33 0.485 0.754 234 56.1 113 235
    own/1024/on-8       0 0 0 2.18 0.439 0.557 243 55.2 111 184
    1024/on-4           0 0 0 4.74 1.57 1.29 199 65.6 51 286
    1024/on-4           0 0 0 4.2 1 1.04 153 50.3 59 180
    1024/on-4           0 0 0 4.22 1.22 1.09 167 55.9 58 461
    own/1024/on-4       1 1.56 0 none 2.32 1.66 342 85.6 120 316
    own/1024/on-4       1 0.682 0 4.59 2.25 1.56 252 78.2 125 261
    own/1024/on-4       1 0.391 0 5.18 1.27 1.06 252 80.2 111 220
    loops/staggered     0 0 0 1.36 0.275 0.502 11.2 5.16 62 325 27.5 33021 35
    loops/staggered     0 0 0 0.806 0.227 0.298 6.48 2.8 105 137 5.39 9953 33.1
    loops/staggered     0 0 0 1.14 0.277 0.242 7.38 3.44 62 140 7.06 16698 33
    own/loops/staggered 0 0 0 0.984 0.266 0.32 36.3 16.5 102 156 32.4 25622 34.8
    own/loops/staggered 0 0 0 0.886 0.249 0.193 21.2 9.75 114 100 13 11735 32.6
    own/loops/staggered 0 0 0 0.871 0.263 0.46 24.1 11.3 119 135 14.7 24471 33.9
    loops/busy          0 0 0 2.11 0.429 0.61 17.2 12.3 67 175 18.9 8034 34.3
    loops/busy          0 0 0 1.68 0.399 0.624 10.1 6.86 72 116 12.1 45263 32.4
    loops/busy          0 0 0 1.84 0.565 0.795 11.8 7.83 105 339 9.63 27170 32.7
    own/loops/busy      0 0 0 3 0.519 0.843 35.6 18.4 134 332 29.1 15083 34.5
    own/loops/busy      0 0 0 1.5 0.21 0.58 24.7 16.5 117 181 9.11 49784 31.6
    own/loops/busy      0 0 0 1.75 0.369 1.05 27.8 17.9 116 147 16.7 45887 32.2
    loops/drawn         0 0 0 0.812 0.255 0.258 13.1 6.28 62 174 65 28332 42.3
    loops/drawn         0 0 0 0.655 0.405 0.435 11.9 5.41 89 172 31.7 26133 33.5
    loops/drawn         0 0 0 0.816 0.238 0.401 10.1 5.28 94 151 85.3 19076 40.4
    own/loops/drawn     0 0 0 0.987 0.216 0.495 50.2 22.1 101 158 98.9 13417 41.5
    own/loops/drawn     0 0 0 0.685 0.169 0.232 24.6 11.8 114 144 90.7 21459 34.6
    own/loops/drawn     0 0 0 0.848 0.369 0.38 38.9 17.6 117 186 40.8 19713 34.2
    256/on-4            0 0 0 1.08 0.311 0.309 49.9 19.6 72 173
    256/on-4            0 0 0 0.903 0.264 0.258 37.5 14.4 63 113
    256/on-4            0 0 0 0.892 0.238 0.253 40.6 15.7 64 118
    own/256/on-4        0 0 0 1.16 0.242 0.417 146 53.8 92 143
    own/256/on-4        0 0 0 0.974 0.191 0.277 120 48.1 86 130
    own/256/on-4        0 0 0 1.1 0.258 0.324 133 52.5 83 146
    256/bare            0 0 0 1.8 1.29 1.11 72.2 18.7 72 234
    256/bare            0 0 0 1.63 0.684 1.01 51.5 12.6 57 157
    256/bare            0 0 0 1.6 0.807 1.38 54.5 12.9 65 198
    own/256/bare        0 0 0 2.36 1.26 1.24 139 34.8 131 319
    own/256/bare        0 0 0 1.3 0.552 0.985 124 31.1 115 256
    own/256/bare        0 0 0 1.26 0.979 0.982 125 30.3 98 152
    128/on-2            0 0 0 1.3 0.413 0.407 37.4 17.3 68 232
    128/on-2            0 0 0 1.21 0.274 0.346 26.1 11.9 106 88
    128/on-2            0 0 0 1.22 0.302 0.434 26.8 12.4 102 100
    own/128/on-2        0 0 0 1.59 0.501 0.412 122 55.5 118 168
    own/128/on-2        0 0 0 1.12 0.257 0.371 85.3 40.6 114 106
    own/128/on-2        0 0 0 1.25 0.31 0.378 88.9 42.8 115 213
    24/on-8             0 0 0 0.191 0.133 0.156 7.96 3.14 74 109
    24/on-8             0 0 0 0.17 0.136 0.16 7.71 2.95 89 107
    24/on-8             0 0 0 0.193 0.135 0.16 7.85 3.1 67 103
    own/24/on-8         0 0 0 0.22 0.124 0.16 25.5 9.17 105 125
    own/24/on-8         0 0 0 0.178 0.167 0.163 24.1 8.61 105 113
    own/24/on-8         0 0 0 0.173 0.147 0.163 23.1 7.95 99 119
    cpu/24              0 0 0 6.22 2.16 67
    cpu/24              0 0 0 6.72 2.24 77
    cpu/24              0 0 0 5.97 2.08 66
    agent               12.1 0.975 6 61.5 76
    agent               11.2 0.977 6 60 84
    agent               11.5 0.975 6 61 71
    own/agent           11.7 0.979 6 80 99
    own/agent           11.1 0.979 6 77 77
    own/agent           11.1 0.975 6 66 85
    ferrowind           0 0 414 103 168 95 215 209
    ferrowind           0 0 456 105 191 97 235 209
    ferrowind           0 0 529 111 189 97 235 322
    own/ferrowind       1 0 5347 105 211 91 219 223
    own/ferrowind       1 0 5257 103 224 93 223 232
    own/ferrowind       1 0 5216 97 201 91 223 219
    own/ferrowind/ring  1 0 5282 123 199 107 223 205
    own/ferrowind/ring  1 0 5336 115 249 106 223 233
    own/ferrowind/ring  1 0 5228 131 287 105 223 224
    hidden              1 0 9236 799 984 103 2612384015
    hidden              1 0 9256 799 999 95 278357795
    hidden              1 0 9234 815 1016 101 2865823164
    outage/daemon       29.9 331 0 0 81 109 207
    outage/daemon       30 210 0 0 111 126 206
    outage/daemon       29.9 170 0 0 70 91 169
    holdover            29.7
    holdover            29.6
    holdover            29.6
    utc/declared        8
    utc/declared        6
    utc/declared        7
    recovery/own-128    169 191
    recovery/own-128    162 183
    recovery/own-128    168 168
    peers/shared        30 164 6.2
    peers/shared        37 162 5.8
    peers/shared        39 156 5.4
    peers/own           37 169 63.9
    peers/own           45 161 57.5
    peers/own           41 165 59.6
    peers/chrony-plain  642 256 60.6
    peers/chrony-plain  732 256 57.3
    peers/chrony-plain  785 255 59.4
    peers/chrony-tuned  210 3282 53.3
    peers/chrony-tuned  235 3283 48.3
    peers/chrony-tuned  202 3286 49
    peers/ptp4l         1571 1573 106
    peers/ptp4l         17912 1863 103
    peers/ptp4l         15487 1898 103
    reads/1             22.4 29.3 34.8 48.6 301
    reads/1             23.3 30.2 37.6 54.1 371
    reads/1             22.0 29.0 34.0 47.5 210
    reads/4             23.2 30.1 37.7 52.4 792
    reads/4             23.2 30.2 37.2 54.3 721
    reads/4             22.8 29.9 36.0 50.1 411
    reads/16            22.8 29.8 37.5 52.1 1413
    reads/16            22.9 29.9 37.4 54.1 1423
    reads/16            22.9 30.0 37.4 52.4 1463
    bulk                2.45
    bulk                2.57
    bulk                2.35
    1khz-fifo           0.875/3.47 0.042/100 0.229/13.6 0.354/13.6 0.042/17.1 0/27.8
    1khz-fifo           0.229/3.31 0.083/100 0.125/11 0.083/10.7 0.021/14.1 0/21.7
    1khz-fifo           0.229/3.2 0.021/100 0.625/16.6 2.56/16.3 1.42/19.6 0/31.6
    4khz-fifo           0.839/13.4 0.047/100 0.443/53.1 0.312/50.9 0.026/63.5 0.016/108
    4khz-fifo           0.234/13 0.042/100 0.068/36.8 0.099/36.1 0/50.3 0.005/76.6
    4khz-fifo           1.03/13.3 0.073/99.9 0.349/51 0.401/49.1 0.031/60.7 0.037/103
    stalls-fifo         2.27/3.37 1.96/99 1.71/11.9 1.71/11.8 0/15.3 0.042/24.4
    stalls-fifo         2.19/3.2 1/99.4 1.75/9.49 1.88/9.45 0/12.9 0.083/19.6
    stalls-fifo         2.94/3.03 1.69/99.2 1.96/9.26 3.65/9.08 0/12.4 0.063/18.9
    cyclictest          0.26/372 31.6/416 12.4/2.98 64.9
    cyclictest          0.258/488 26.9/511 9.92/2.89 72.2
    cyclictest          0.248/101 23.9/135 11.8/2.93 39.2

A third series had no runs of 0.5.0. Five `long` hosts worked for 100 s side by side, six times, beside [the comparison with the baseline](against-baseline.md#release-060).
The one on 8 cores had no spare core, and its two kinds of oscillator took turns, so each had only 5 minutes. The 512 ran alone.
On this VM `24/on-8` met its CPU target, and `cpu/24` took 4.3 to 5.0%. But ferrowind's worst error, with own oscillators on both paths, missed its target in every run.

    own/512/crashes     0 0 0 0.545 0.202 0.257 267 77.4 117 145 12.8 64.1 2 11.7
    own/512/crashes     0 0 0 0.482 0.285 0.358 269 75.8 117 149 12.7 65 1.99 14.7
    own/512/crashes     0 0 0 0.476 0.21 0.245 239 70.5 116 145 12.7 66.8 2 7.93
    own/512/churn       0 0 0 0.534 0.437 0.378 237 88.2 117 163 12.4 57.4 64 0.661 0.556 0
    own/512/churn       0 0 0 0.509 0.42 0.468 252 91.3 118 159 12.5 54.8 64 1.6 0.923 0
    own/512/churn       0 0 0 0.529 0.217 0.358 211 83.4 118 158 12.7 61.4 64 0.642 0.448 0
    long/24/on-8        0 0 0 0.181 0.138 0.157 6.66 2.57 63 94
    long/24/on-8        0 0 0 0.17 0.116 0.138 6.43 2.49 58 120
    long/24/on-8        0 0 0 0.215 0.141 0.149 7.14 2.81 66 99
    own/long/24/on-8    0 0 0 0.263 0.141 0.166 22.6 8.28 105 100
    own/long/24/on-8    0 0 0 0.25 0.161 0.155 21.7 7.8 103 111
    own/long/24/on-8    0 0 0 0.242 0.149 0.155 21.5 7.77 102 128
    long/24/on-4        0 0 0 0.314 0.132 0.147 9.9 3.34 60 91
    long/24/on-4        0 0 0 0.307 0.14 0.166 10.1 3.46 88 101
    long/24/on-4        0 0 0 0.276 0.135 0.159 9.83 3.34 83 99
    long/24/on-4        0 0 0 0.252 0.132 0.15 9.5 3.15 59 103
    long/24/on-4        0 0 0 0.273 0.148 0.155 10.2 3.57 62 105
    long/24/on-4        0 0 0 0.246 0.137 0.169 9.54 3.17 57 98
    own/long/24/on-4    0 0 0 0.253 0.16 0.17 33.8 11 109 113
    own/long/24/on-4    0 0 0 0.246 0.13 0.135 32.1 10.2 77 105
    own/long/24/on-4    0 0 0 0.256 0.142 0.151 32.7 10.5 96 124
    own/long/24/on-4    0 0 0 0.271 0.185 0.188 32.6 10.3 109 93
    own/long/24/on-4    0 0 0 0.257 0.162 0.163 36 12.1 101 100
    own/long/24/on-4    0 0 0 0.321 0.145 0.18 32.2 10.3 92 105
    long/24/on-2        0 0 0 0.417 0.114 0.204 15.7 4.81 52 84
    long/24/on-2        0 0 0 0.475 0.16 0.189 15.6 4.79 76 116
    long/24/on-2        0 0 0 0.392 0.2 0.207 15.3 4.62 89 110
    long/24/on-2        0 0 0 0.42 0.127 0.262 15.3 4.55 97 99
    long/24/on-2        0 0 0 0.369 0.176 0.185 16.3 5.18 68 97
    long/24/on-2        0 0 0 0.418 0.15 0.159 15.3 4.6 94 111
    own/long/24/on-2    0 0 0 0.396 0.23 0.29 36.4 9.57 86 112
    own/long/24/on-2    0 0 0 0.476 0.17 0.235 36.7 9.81 114 122
    own/long/24/on-2    0 0 0 0.417 0.175 0.247 36.8 9.92 116 96
    own/long/24/on-2    0 0 0 0.425 0.194 0.227 36.3 9.5 110 101
    own/long/24/on-2    0 0 0 0.432 0.231 0.263 38 10.5 116 123
    own/long/24/on-2    0 0 0 0.456 0.196 0.261 36.4 9.75 116 103

## Other rows, as last measured before the release

### Programs' loops (`unchanged`, `loops`)

`unchanged` runs two copies of a program at 1 kHz, in two guests, under [`cotime run`](../../docs/guide/real-time.md#programs-that-cannot-be-changed). These figures are from commits 78684ca and 7a02b92. 0.5.0 has nothing of this section.

| | cyclictest | LinuxCNC | either, without `cotime run` | target |
|---|---|---|---|---|
| skew, median, µs | 0.17 (0.14 to 0.23) | 0.20 (0.08 to 0.28) | 50 to 488 | 1 |
| skew, p99, µs | 4.1 (1.5 to 8.8) | 5.5 (3.5 to **13**) | 84 to 513 | 10 |
| CPU of the busier loop, % | 7.9 (7.4 to 9.6) | 8.5 (7.9 to 10.6) | 2.1 to 3.5 | 15 |
| in phase again after a pause, ms | 60 (32 to 93) | 66 (37 to 96) | | 1,000 |

These are six runs, with nothing else on the machine. Beside other benchmarks, the p99 was 3 to 35 µs.

| `loops`, in µs | C or C++ | Python | target for C or C++ |
|---|---|---|---|
| converting 50 of the kernel's timestamps | 1.4 (0.9 to 1.6) | 1.3 (1.3 to 2.1) | 2 |
| a cycle's lateness in epoll or asyncio, median | 0.25 (0.25 to 0.30) | 1.8 (1.4 to 2.5) | 1 |
| ... p99 | 1.0 (0.8 to 33) | 14 (5.7 to 37) | |

### Rows of 0.4.0

These are 0.4.0's, or with a † from commit ceb5545. These ran on 32 vCPUs:

| row | | figure | target |
|---|---|---|---|
| `cpu/256` | CPU with 256 guests, % | **36** (**34** to **37**) | 15 |
| `recovery` † | SYNCED again after an outage or a pause, on own oscillators at 128 Hz, ms | 203 (196 to 213) | 250 |
| | the same, on shared ones | 262 (234 to 292) | 1,000 |
| `holdover` | an own oscillator's bound after 20 s without a daemon, µs | 30.2 (29.8 to 30.2) | 50 |
| `utc/declared` | error that UTC and TAI add, ns | 7 (6 to 8) | 100 |

These ran on 8 vCPUs. A command's time in one run is the median of seven calls, with one guest.

| row | | figure | target |
|---|---|---|---|
| `peers` | p99 error with no faults, on shared oscillators, ns. [The method](../peers.md) leaves out the time to check a reading | 28 (28 to 33) | half of chrony's |
| | the same, on own ones | 25 (24 to 27) | half of chrony's |
| | the same, for tuned chrony | 194 (174 to 238) | |
| `commands/1` | a scrape, ms | 1.0 (0.7 to 1.0) | |
| | `status` on the host, ms. `doctor` takes about as long | 15.5 (15.4 to 15.8) | |
| | `new-epoch` in a guest, ms | 20.1 (19.6 to 20.1) | |
| | `new-epoch --all` on the host, ms | 56 (54 to 56) | |
| `commands/libvirt-1` | `attach NAME`, ms. libvirt's test driver stands in for its daemon | 35 (32 to 42) | |
| | `attach --all`, ms | 35 (35 to 41) | |
| | `detach NAME`, ms | 36 (31 to 39) | |
| | `vms`, ms | 37 (33 to 38) | |
| | the hook, for a VM's start and end together, ms | 70 (64 to 70) | |

## The series before the release

Both releases had each goal's own weight and priority. Every host but the 512 had one to four more cores for the benchmark's own programs.

### What went wrong in them

- **1,024 guests had dropouts in their boot.** At 0836fba, two runs of three on 4 cores had them: three and five, in seconds 2 to 4. Commit 00137aa was meant to end that on 8 cores.
  With it, four came in one run on 4 cores, and one with own oscillators on 8. [The bug](../bugs/dense-boot-outlasts-a-young-margin.md) was fixed later.
- 0.5.0 never finished a boot of 1,024 on 4 cores. In its three runs, 20, 13 and 3 of its programs ended early. We did not keep their logs.
- **Four long runs of `24/on-4` have no time for the pause.** We had let that host and `24/on-2` share one spare core. The same line would come from a guest that stayed out for 10 s, so we [ran it again](#the-missing-pauses).
- The crash that comes [a second late](../plant-load.md) is still there, in two of our six runs, and another was 327 ms late. None of 0.5.0's six was over 30 ms late. So one run had only 1.71 crashes a second.
  The suite now reports a death that takes 200 ms, and it reported none. So the delay is elsewhere, and it is not confined to a series' first run.
- A loop was held up for 14 to 42 ms in 12 runs of 27, though the watcher had other cores. We had [blamed the watcher](../hold-ups.md) for most of that.
- On ferrowind's ring alone, recovery and the median guest's error are worse than 0.5.0's. We did not trace that.
- The code was still changing, so the series are of four commits. `goal-own` lacks `512/boot`, `512/churn` and `1024/on-4`, and its loops, 128 and 1,024 have no runs of 0.5.0. The 10 minutes are three runs of 200 s.

### Reads, scenarios and firing, at 66629c2

The three `ferrowind` ran beside `hidden` and then `agent`, on 8 cores each. Next the loops ran beside the outage and the firing. `cpu/24` and the reads ran alone. We had not built 0.5.0's sampler, so its outage is in the next series.

- `cpu/24` has: dropouts; s outside; never SYNCED; CPU in all and the daemon's; worst error.
- `ferrowind` has: dropouts; avoidable ones; ms outside; p99 and worst error; the median guest's p99; median bound; ms to recover. The lane and the ring have own oscillators at 128 Hz.
- `hidden` is hidden-asymmetry.toml. It has the first five of those, the median bound and the seed.
- `outage` has: s of margin; the slowest round trip; dropouts; % outside; p99 and worst error; widest bound.
- The `fifo` lines have % apart/% CPU for a sleep, a spin, `cotime_wait_until`, a cycle, one with a backup, and one with a race.

0.5.0:

    loops/staggered  2 5.44 0 7.18 5.06 3.38 41.5 6.43 306 624 12.8 36747 27.2
    loops/staggered  3 4.18 0 3.46 none 5.85 41.3 6.01 274 620 11.6 20258 26
    loops/staggered  2 2.86 0 4.77 5.46 3.18 40.9 5.52 290 629 9.85 1520 23.8
    loops/drawn      1 1.01 0 3.8 1.61 2.74 21.8 4.08 111 366 2.91 37788 24.6
    loops/drawn      0 0 0 0.927 0.391 1.29 7.11 1.72 100 317 2.34 23376 23.5
    loops/drawn      1 1.03 0 3.5 2.92 1.58 22.5 4.1 91 439 3.42 36174 24.4
    loops/busy       0 0 0 2.37 1.03 1.05 22.5 4.42 331 410 17.7 2358 26.6
    loops/busy       0 0 0 1.98 0.886 1.01 22 4.19 537 431 16.8 3551 24.3
    loops/busy       0 0 0 2.33 1.05 1.02 23 4.72 430 481 18 3247 26.8
    agent            15.2 2.48 10 98 83
    agent            14.7 2.48 10 90 103
    agent            14.6 2.48 10 98 92
    cpu/24           0 0 0 5.19 1.62 75
    cpu/24           0 0 0 4.94 1.58 72
    cpu/24           0 0 0 4.64 1.46 87
    ferrowind/lane   1 0 5173 109 232 81 211 229
    ferrowind/lane   1 0 5327 105 243 82 219 240
    ferrowind/lane   1 0 5215 99 302 79 215 202
    ferrowind/ring   1 0 5231 143 215 106 231 194
    ferrowind/ring   1 0 5179 135 247 107 227 212
    ferrowind/ring   1 0 5232 121 204 105 231 230
    ferrowind/shared 0 0 379 101 174 87 219 207
    ferrowind/shared 0 0 541 105 169 89 219 294
    ferrowind/shared 0 0 380 101 177 87 211 232
    hidden           1 0 9448 783 1008 127 3789131334
    hidden           1 0 9499 799 1005 135 1179167933
    hidden           1 0 9604 783 999 131 3384589410
    1khz-fifo        0.042/3 0/100 0.042/10.1 0.021/9.9 0/13.2 0/20.6
    1khz-fifo        0.063/3 0.083/100 0.021/10.2 0.083/9.9 0/13.1 0.021/20.3
    1khz-fifo        0.146/3.1 0.021/100 0.104/9.9 0.167/9.8 0/12.9 0/19.9
    4khz-fifo        0.193/11.6 0.109/100 0.125/32.8 0.052/32.5 0/44.8 0/66.9
    4khz-fifo        0.406/12.8 0.036/100 0.099/38.1 0.104/36.7 0.005/48.2 0/77.4
    4khz-fifo        0.099/10.8 0.005/100 0.068/32.2 0.063/32.8 0.005/43.4 0.01/64.1
    stalls-fifo      2.375/3.3 2.333/98.6 1.875/12.8 2.646/12.5 0.021/15.6 0/26.3
    stalls-fifo      2.5/3 2.396/98.8 1.812/9.9 1.5/9.6 0.125/12.8 0/19.7
    stalls-fifo      2.375/3 2.146/98.9 1.688/9.6 1.792/9.4 0.083/12.5 0/19.2

66629c2:

    loops/staggered  0 0 0 1.25 0.246 0.356 8.61 4.48 94 105 5.56 27248 33.5
    loops/staggered  0 0 0 1.32 0.239 0.365 7.13 3 93 90 6.1 279 34.3
    loops/staggered  0 0 0 0.993 0.171 0.283 7.17 3.21 56 99 5.62 42344 33
    loops/drawn      0 0 0 0.861 0.771 1 7.21 3.42 57 119 52.2 14075 33.8
    loops/drawn      0 0 0 0.905 0.214 0.282 7.44 3.12 65 127 40.7 18950 34.9
    loops/drawn      0 0 0 0.873 0.415 0.954 10.8 5.35 76 405 87.7 24909 38.1
    loops/busy       0 0 0 1.66 0.301 0.434 11.3 7.61 103 142 4.18 314 32.9
    loops/busy       0 0 0 1.41 0.289 0.419 12.3 8.28 104 133 4.87 405 32.9
    loops/busy       0 0 0 1.2 0.297 0.499 10.7 7.21 90 88 3.97 417 32.7
    agent            11.3 0.983 6 60 102
    agent            10.6 0.983 6 59 76
    agent            11 0.983 6 68 85
    cpu/24           0 0 0 5.13 1.81 71
    cpu/24           0 0 0 4.86 1.65 77
    cpu/24           0 0 0 5.08 1.79 66
    ferrowind/lane   1 0 5242 97 276 83 219 328
    ferrowind/lane   1 0 5239 103 212 81 215 230
    ferrowind/lane   1 0 5212 105 284 81 215 216
    ferrowind/ring   1 0 5271 139 223 120 227 307
    ferrowind/ring   1 0 5293 135 270 115 227 230
    ferrowind/ring   1 0 5235 151 232 120 235 272
    ferrowind/shared 0 0 493 93 169 87 215 282
    ferrowind/shared 0 0 495 91 166 83 219 252
    ferrowind/shared 0 0 522 95 163 85 215 255
    hidden           1 0 9266 799 993 101 2349662067
    hidden           1 0 9208 799 1013 101 2677390404
    hidden           1 0 9275 799 1007 103 225992232
    outage/daemon    30 762 0 0 82 102 253
    outage/daemon    29.9 220 0 0 69 80 221
    outage/daemon    29.9 331 0 0 74 87 199
    1khz-fifo        0.146/3.1 0.021/100 0.083/9.7 0.125/9.7 0/12.9 0/19.5
    1khz-fifo        0.25/3 0.042/100 0.042/10.4 0.104/10 0.021/13.3 0/20.6
    1khz-fifo        0.375/3 0.063/100 0.063/10.3 0.042/10.1 0/13.2 0/20.8
    4khz-fifo        0.068/11 0.042/100 0.083/34 0.078/33.3 0/45.4 0/71
    4khz-fifo        0.078/10.5 0.005/100 0.052/31.2 0.021/30.3 0/41.4 0/63.5
    4khz-fifo        0.135/11.3 0.016/100 0.036/33.6 0.036/32.9 0/46.7 0/68
    stalls-fifo      2.521/2.7 3.083/98.4 2.167/9.1 2.208/9 0/11.8 0/18.4
    stalls-fifo      1.938/2.8 1.292/99.2 1.812/9.3 2.104/9.1 0/11.9 0.188/18.5
    stalls-fifo      2.917/2.7 1.271/99.4 1.479/9.2 1.792/9 0.063/11.7 0/18.8

Reads, in ns, as median/p99.99:

             threads  clock_gettime  cotime_now  with UTC    stamp       counter
    0.5.0    1        26.9/270       40.8/541    155/3006    47.9/421    20.4/231
             1        26.8/200       40.8/260    154/2905    47.5/341    21.6/230
             1        26.9/100       40.8/230    154/2805    47.3/210    21.0/90
             4        26.9/401       242/10199   489/29686   266/16120   22.8/361
             4        27.0/601       284/16491   723/29064   335/18094   22.8/581
             4        26.9/250       280/16892   795/26199   332/17323   22.8/240
             16       28.9/251       1160/27401  2495/38302  1252/26710  22.3/231
             16       28.9/271       1170/28233  2628/38512  1349/28453  22.4/231
             16       28.8/250       1196/26269  2683/35877  1401/26189  22.3/231
    66629c2  1        26.9/240       31.7/290    41.4/621    31.6/361    21.6/231
             1        26.9/321       31.7/341    41.9/531    31.6/270    21.6/230
             1        26.9/301       31.7/331    41.7/441    32.1/251    21.6/230
             4        29.5/401       35.0/591    49.6/681    35.4/621    22.5/361
             4        27.4/481       32.2/621    42.5/812    33.0/651    22.8/431
             4        26.9/291       32.1/712    41.9/771    32.5/712    22.8/291
             16       29.1/421       36.2/1453   50.4/1593   36.2/1463   22.4/341
             16       29.0/301       35.9/1393   50.2/1453   36.3/1372   22.4/240
             16       28.9/250       35.9/1322   50.4/1423   36.4/1363   22.4/231

A read at 1 kHz took 100, 70 and 60 ns, against 0.5.0's 70, 90 and 190. At 50 kHz both took 60 ns. Bulk conversion took 2.44, 2.07 and 2.27 ns, against 14.1, 13.7 and 14.1.

The drawn paths ran in virtual time, 2,000 from each seed. Each cell has 0.5.0, and then 66629c2. The avoidable dropout is on seed 325239250, where a guest entered too soon.

| first seed | hosts with an avoidable dropout | with any | slowest boot, s | slowest recovery, s | worst error, ns |
|---|---|---|---|---|---|
| 363520526 | 0; 0 | 1,100; 1,095 | 2.04; 2.04 | 2.00; 2.00 | 835; 840 |
| 325237749 | 0; 1 | 1,105; 1,109 | 2.81; 2.81 | 2.23; 2.23 | 853; 853 |
| 977576684 | 0; 0 | 1,128; 1,127 | 2.02; 1.94 | 2.01; 2.01 | 844; 845 |

### 1,024 and 24 guests, at 0836fba

`1024/on-8` ran beside the shared 24s, and `1024/on-4` beside the own ones and the outage. 0.5.0:

    1024/on-8     0 0 0 4.89 0.959 1.13 145 36.1 107 230
    1024/on-8     0 0 0 3.95 0.803 1.24 129 32.2 93 211
    1024/on-8     0 0 0 3.35 1 1.14 128 32.3 94 181
    1024/on-4     1 49.3 17 none none none 143 40.9 87 403
    1024/on-4     0 49.4 13 none none none 137 39 78 396
    1024/on-4     0 49.1 3 none none none 142 40.4 109 547
    24/on-8       0 0 0 0.284 0.209 0.233 7.56 2.72 108 118
    24/on-8       0 0 0 0.401 0.211 0.216 6.69 2.39 100 117
    24/on-8       0 0 0 0.344 0.201 0.221 6.53 2.28 94 105
    24/on-4       0 0 0 0.335 0.205 0.234 10.9 3.7 95 123
    24/on-4       0 0 0 0.355 0.207 0.242 10.1 3.22 90 95
    24/on-4       0 0 0 0.49 0.207 0.23 10.1 3.24 108 89
    24/on-2       0 0 0 0.513 0.245 0.311 18 5.69 104 129
    24/on-2       0 0 0 0.574 0.264 0.27 16.9 4.94 122 97
    24/on-2       0 0 0 0.571 0.317 0.286 17.2 4.96 124 99
    own/24/on-8   0 0 0 0.322 0.207 0.216 23.7 8.04 129 132
    own/24/on-8   0 0 0 0.245 0.206 0.226 22 7.5 124 121
    own/24/on-8   0 0 0 0.265 0.197 0.217 21.2 7.1 132 123
    own/24/on-4   0 0 0 0.334 0.225 0.245 33.9 10.1 110 124
    own/24/on-4   0 0 0 0.51 0.237 0.252 34.3 10.3 127 123
    own/24/on-4   0 0 0 0.331 0.22 0.224 33.1 9.38 124 120
    own/24/on-2   0 0 0 0.72 0.391 0.33 41.3 10.2 108 152
    own/24/on-2   0 0 0 0.847 0.33 0.294 38 8.19 101 102
    own/24/on-2   0 0 0 0.599 0.279 0.272 38.1 8.37 101 105
    outage/daemon 30 641 0 0 87 113 356
    outage/daemon 29.9 691 0 0 90 113 366
    outage/daemon 30 571 0 0 88 99 335

0836fba:

    1024/on-8     0 0 0 3.08 0.464 0.563 144 45.3 68 140
    1024/on-8     0 0 0 2.12 0.497 0.55 132 42.5 78 157
    1024/on-8     0 0 0 2.51 0.413 0.666 139 45.1 63 168
    1024/on-4     1 0.792 0 5.42 1.06 1.59 159 60.9 80 266
    1024/on-4     0 0 0 5.78 0.947 1.21 144 56 67 154
    1024/on-4     1 1.84 0 6.39 1.23 1.09 141 55 57 316
    24/on-8       0 0 0 0.238 0.12 0.149 6.47 2.44 70 98
    24/on-8       0 0 0 0.229 0.138 0.164 6.47 2.39 54 103
    24/on-8       0 0 0 0.335 0.142 0.144 7.07 2.78 61 100
    24/on-4       0 0 0 0.293 0.156 0.164 10.2 3.5 81 114
    24/on-4       0 0 0 0.3 0.158 0.14 10.1 3.59 105 104
    24/on-4       0 0 0 0.229 0.126 0.173 10.7 3.76 84 134
    24/on-2       0 0 0 0.445 0.181 0.199 15.3 4.77 103 109
    24/on-2       0 0 0 0.422 0.23 0.247 16.1 5.19 108 96
    24/on-2       0 0 0 0.396 0.174 0.172 16.6 5.37 86 96
    own/24/on-8   0 0 0 0.226 0.14 0.165 22.5 8.13 104 121
    own/24/on-8   0 0 0 0.22 0.161 0.166 22.5 8.02 110 111
    own/24/on-8   0 0 0 0.257 0.137 0.145 23 8.39 110 122
    own/24/on-4   0 0 0 0.312 0.157 0.174 32.7 10.3 80 96
    own/24/on-4   0 0 0 0.247 0.159 0.157 31.7 10.1 81 95
    own/24/on-4   0 0 0 0.293 0.158 0.161 33.3 10.9 107 102
    own/24/on-2   0 0 0 0.439 0.2 0.252 37.6 10.2 120 103
    own/24/on-2   0 0 0 0.433 0.175 0.257 36.3 9.67 119 91
    own/24/on-2   0 0 0 0.443 0.187 0.173 36.5 9.5 73 101
    outage/daemon 29.9 582 0 0 68 92 249
    outage/daemon 29.9 580 0 0 71 80 215
    outage/daemon 29.9 460 0 0 82 101 236

Then 00137aa ran by itself, one host at a time. In the second run of each, the VM's CPUs waited 30 s in all for their host. In the others they waited under 0.1 s.

    1024/on-8     0 0 0 2.05 0.422 0.537 140 45.5 66 146
    1024/on-8     0 0 0 3.12 0.581 0.937 185 60.3 55 157
    1024/on-8     0 0 0 2.25 0.557 0.5 146 46.5 65 155
    1024/on-4     0 0 0 4.12 1.07 1.38 150 57.8 61 282
    1024/on-4     1 1.14 0 6.9 1.77 1.79 200 77.8 60 469
    1024/on-4     0 0 0 4.81 1.04 1.25 161 61.2 71 233
    own/1024/on-8 1 0.681 0 2.49 0.465 0.592 252 73.8 110 186
    own/1024/on-8 0 0 0 3.73 0.672 0.908 305 84.2 118 169
    own/1024/on-8 0 0 0 2.77 0.43 0.664 238 69.9 114 162

### The other hosts, at 3ee160c

Each 512 ran alone. The four 256s ran side by side, and then the loops, the 128 and `agent`. The six `long` hosts had `--seconds 200`, side by side.
The VM's CPUs waited 11 s in all for their host in 0.5.0's first run, and about 2 s in each other. 0.5.0:

    512/boot        0 0 0 1.53 0.738 0.913 121 36.4 97 316 12.4 62.1
    512/boot        0 0 0 1.33 0.801 0.788 96.8 27.2 116 219 12.6 65
    512/boot        0 0 0 1.24 0.82 0.888 97.8 28.2 98 204 12.5 67.2
    512/crashes     0 0 0 1.76 0.803 0.81 168 50.5 98 184 12.3 61 2 22.6
    512/crashes     0 0 0 1.49 0.761 0.686 136 40.7 99 189 12.7 65.2 1.99 26.9
    512/crashes     0 0 0 1.25 0.767 0.783 143 42.8 97 217 12.6 65.7 2 26
    512/churn       0 0 0 1.44 0.859 1.26 181 98.2 105 262 11.9 56.3 64 50.1 1.29 0
    512/churn       0 0 0 1.54 0.988 1.24 165 91.9 104 321 12.1 59.1 64 0.482 1.02 0
    512/churn       0 0 0 1.4 0.898 1.13 163 90.7 102 281 12.1 59.7 64 3.05 1.16 0
    own/512/crashes 0 0 0 1.64 0.701 0.931 217 57.2 168 200 12 62.2 1.99 30
    own/512/crashes 0 0 0 1.58 0.696 0.786 194 50.9 160 192 12.7 64.8 1.99 25.4
    own/512/crashes 0 0 0 1.43 0.673 0.864 195 50.6 162 197 12.4 64.5 1.99 28.7
    256/on-4        0 0 0 1.3 0.435 0.563 43.5 9.74 90 148
    256/on-4        0 0 0 1.32 0.452 0.6 45.6 10.7 91 162
    256/on-4        0 0 0 1.28 0.446 0.525 45.7 10.3 109 146
    own/256/on-4    0 0 0 1.19 0.689 0.634 121 28.7 124 161
    own/256/on-4    0 0 0 1.27 0.416 0.545 121 29.2 148 124
    own/256/on-4    0 0 0 1.3 0.439 0.559 118 28.7 129 153
    own/256/bare    0 0 0 1.79 0.787 1.07 122 28.9 142 226
    own/256/bare    0 0 0 1.8 0.975 0.963 118 28 127 291
    own/256/bare    0 0 0 1.89 0.91 0.866 122 28.6 144 211
    256/bare        0 0 0 1.8 0.837 0.984 48.7 10.9 85 201
    256/bare        0 0 0 1.82 0.779 0.938 49.7 11.2 88 218
    256/bare        0 0 0 1.87 0.959 0.896 50.6 11.3 109 216
    agent           14 2.48 10 97 90
    agent           17.1 2.49 10 95 156
    agent           14.2 2.48 10 98 72
    128/on-2        0 0 0 1.56 0.6 0.445 50.9 10 83 264
    128/on-2        0 0 0 1.38 0.582 0.511 47.4 9.62 96 242
    128/on-2        0 0 0 1.53 0.566 0.495 47.2 9.45 123 189
    loops/busy      0 0 0 2.39 1.07 1.07 21.6 4.12 293 526 17.5 2535 25.2
    loops/busy      0 0 0 2.12 1 1.02 21.7 4.14 400 450 17.4 3851 23.5
    loops/busy      0 0 0 2.18 1.04 1 21.8 3.86 318 413 17 2507 23.5
    loops/drawn     1 1.05 0 2.8 1.65 2.64 16.7 3.86 112 463 2.83 1236 23.9
    loops/drawn     1 1.07 0 2.74 2.45 2.9 19.6 3.67 115 361 2.48 37516 21.3
    loops/drawn     0 0 0 0.892 1.63 1.78 10.2 2.21 116 210 2.39 28263 22.2
    loops/staggered 2 4.81 0 4.26 3.51 none 40.9 5.84 530 561 9.36 1902 23.2
    loops/staggered 3 6.43 0 3.3 6.52 4.22 41.3 5.78 350 559 9.71 29676 22.9
    loops/staggered 3 10.9 0 4.21 3.86 5.31 40.2 5.03 520 687 7.9 37008 18.9

3ee160c:

    512/boot            0 0 0 0.52 0.164 0.217 108 47.5 67 133 12.8 66.8
    512/boot            0 0 0 0.517 0.175 0.327 110 48.6 67 133 12.8 65.6
    512/boot            0 0 0 0.561 0.279 0.26 102 45.1 64 134 12.8 67.8
    512/crashes         0 0 0 0.535 0.191 0.223 167 56 65 142 12.7 65.1 1.71 1003
    512/crashes         0 0 0 0.51 0.333 0.204 165 60 65 144 12.8 67.1 2 327
    512/crashes         0 0 0 0.522 0.185 0.195 157 59.7 65 126 12.8 67.8 2 10.8
    512/churn           0 0 0 0.605 0.238 0.422 151 78.1 70 165 12.8 62.2 64 4.13 0.542 0
    512/churn           0 0 0 0.508 0.164 0.278 139 72.8 64 144 12.7 62.9 64 1.74 0.449 0
    512/churn           0 0 0 0.484 0.192 0.32 147 75.1 65 147 12.7 61.7 64 0.725 0.46 0
    own/512/crashes     0 0 0 0.557 0.26 0.28 273 85.7 115 141 12.8 65.2 1.99 30.6
    own/512/crashes     0 0 0 0.509 0.359 0.234 240 78.2 114 146 12.8 68.3 2 11
    own/512/crashes     0 0 0 0.563 0.212 0.238 233 66.6 121 152 12.8 66 2 1002
    256/on-4            0 0 0 0.899 0.235 0.212 34.3 11.5 50 101
    256/on-4            0 0 0 0.982 0.221 0.276 35.7 12.4 61 168
    256/on-4            0 0 0 0.983 0.253 0.258 35.2 14.1 72 132
    own/256/on-4        0 0 0 0.985 0.27 0.256 115 42.9 79 105
    own/256/on-4        0 0 0 1.02 0.273 0.252 112 43.3 104 121
    own/256/on-4        0 0 0 1.06 0.257 0.25 112 44.8 104 126
    own/256/bare        0 0 0 2.03 0.737 0.979 123 30.2 117 294
    own/256/bare        0 0 0 1.96 0.805 0.777 120 29.8 115 225
    own/256/bare        0 0 0 2.39 0.709 1.43 120 29.8 116 240
    256/bare            0 0 0 2.02 0.613 1.32 51 12.1 62 235
    256/bare            0 0 0 1.88 0.587 0.889 50.2 12.1 79 273
    256/bare            0 0 0 1.88 0.646 1.11 51 11.9 92 191
    agent               9.74 0.979 6 60 79
    agent               8.76 0.979 6 54 74
    agent               8.8 0.981 6 63 84
    loops/drawn         0 0 0 0.649 0.337 0.348 6.69 3.07 93 103 4.86 1354 32.8
    loops/drawn         0 0 0 0.696 0.28 0.378 10.5 5.38 53 121 9.95 1259 31.6
    loops/drawn         0 0 0 0.48 0.214 0.501 10.7 5.03 65 144 40.4 32906 34.1
    loops/staggered     0 0 0 0.962 0.213 0.452 6.64 2.71 100 116 7.24 1503 32.5
    loops/staggered     0 0 0 0.806 0.144 0.37 6.2 2.63 105 113 4.08 21255 31.8
    loops/staggered     0 0 0 1.01 0.16 0.5 5.79 2.2 104 106 4.49 36934 32
    128/on-2            0 0 0 1.04 0.322 0.327 25.9 11.7 107 99
    128/on-2            0 0 0 1.07 0.356 0.391 25.7 12.1 105 107
    128/on-2            0 0 0 1.03 0.299 0.279 22.7 10.5 101 90
    loops/busy          0 0 0 1.58 0.335 0.475 12.7 9 66 142 11.1 1661 32.1
    loops/busy          0 0 0 1.04 0.194 0.513 8.91 5.65 101 98 4.02 1476 31.7
    loops/busy          0 0 0 0.938 0.201 0.518 7.41 4.86 71.5 115 3.52 1600 31.4
    own/agent           9.16 0.979 6 72 84
    own/agent           8.88 0.979 6 74 76
    own/agent           9.53 0.979 6 75 91
    own/loops/drawn     0 0 0 0.854 0.169 0.327 32.4 17.9 110 189 160 37664 47
    own/loops/drawn     0 0 0 0.687 0.3 0.415 29.7 11.9 113 177 10.1 15809 31.7
    own/loops/drawn     0 0 0 0.759 0.321 0.361 27 11.3 116 147 53.5 1697 33.4
    own/loops/staggered 0 0 0 1.5 0.186 0.362 21.3 10.2 118 117 8.05 1506 32.3
    own/loops/staggered 0 0 0 0.293 0.183 0.367 16.6 6.71 107 122 10.6 25742 31.7
    own/loops/staggered 0 0 0 0.785 0.152 0.414 19 7.97 116 144 5.06 24276 32.2
    own/loops/busy      0 0 0 1.28 0.304 0.59 26.1 17.9 114 111 9.03 1599 32.1
    own/loops/busy      0 0 0 0.953 0.241 0.456 22.5 15.6 103 161 11.1 1294 31.3
    own/loops/busy      0 0 0 1.13 0.271 0.518 25.1 16.6 100 190 6.21 1372 31.5
    own/128/on-2        0 0 0 1.12 0.381 0.398 89 44.2 118 137
    own/128/on-2        0 0 0 1.04 0.309 0.355 77.1 37 114 134
    own/128/on-2        0 0 0 0.854 0.183 0.372 76.6 36.6 69 89
    long/24/on-8        0 0 0 0.221 0.132 0.135 6.36 2.38 59 99
    long/24/on-8        0 0 0 0.23 0.119 0.149 5.92 2.19 55 132
    long/24/on-8        0 0 0 0.297 0.119 0.142 6.22 2.32 59 101
    long/own/24/on-8    0 0 0 0.289 0.162 0.156 21.5 7.75 106 113
    long/own/24/on-8    0 0 0 0.328 0.15 0.161 20.2 7.27 100 124
    long/own/24/on-8    0 0 0 0.255 0.149 0.158 21.2 7.63 108 125
    long/24/on-4        0 0 0 0.281 0.13 0.266 9.56 3.18 57 101
    long/24/on-4        0 0 0 0.256 0.276 0.168 9 2.9 58 99
    long/24/on-4        0 0 0 0.303 none 0.151 9.34 3.06 60 118
    long/own/24/on-4    0 0 0 0.301 none 0.172 32.1 10.1 89 101
    long/own/24/on-4    0 0 0 0.287 none 0.188 31.1 9.77 105 138
    long/own/24/on-4    0 0 0 0.326 none 0.176 32.4 10.3 104 114
    long/24/on-2        0 0 0 0.535 0.196 0.211 15.2 4.55 95 91
    long/24/on-2        0 0 0 0.444 0.177 0.211 14.7 4.23 98 124
    long/24/on-2        0 0 0 0.429 0.192 0.211 15 4.51 97 107
    long/own/24/on-2    0 0 0 0.48 0.248 0.262 36 9.56 114 100
    long/own/24/on-2    0 0 0 0.407 0.181 0.207 34.2 8.42 69 108
    long/own/24/on-2    0 0 0 0.499 0.201 0.231 36.2 9.65 115 112

### The missing pauses

These seven hosts of 3ee160c ran side by side for 200 s, once. The last column is how many guests the watcher saw leave SYNCED at the pause.

    a spare core for two hosts
    24/on-4      0 0 0 0.269 none 0.177 9.49 3.14 55 113    5
    own/24/on-4  0 0 0 0.214 none 0.173 32.1 10.1 98 120    6
    24/on-2      0 0 0 0.462 0.142 0.227 15.6 4.77 65 116   24
    own/24/on-2  0 0 0 0.43 0.174 0.209 35.7 9.2 69 98      24
    spare cores of its own
    24/on-4      0 0 0 0.24 0.161 0.174 9.57 3.22 61 98     24
    own/24/on-4  0 0 0 0.281 0.161 0.174 32.3 10.3 107 118  24
    own/24/on-4  0 0 0 0.267 0.173 0.173 31.9 10.2 103 110  24

No guest stayed out: the longest spell was 0.27 s. The suite waits to see each guest return, and its watcher had not seen most of them leave.
We take it that the two suites, which have a real-time priority, kept the watcher off that core just then. So give each host a spare core of its own.

## Two earlier series, at 78684ca

### What went wrong

- The first series was meant to have the packaged priority. At that commit `--real-time` defaulted to `none`, which overrode each goal's own setting. The guests beside real-time loops gave it away, by never being SYNCED.
  The second series named the priority. It had no time for `512/boot`, `512/churn`, `24/on-4` and `24/on-2`, or for 0.5.0's smaller hosts. So the changelog's CPU for those compares across the series.
- Our time limits cut off `1024/on-4` and `ferrowind` at 48 s, in all six runs, and 0.5.0's reads at 30 s, in all three. They gave no figures, and nothing is known of their readings.
- `goal-own` and the runs of 10 minutes were not made.
- One crash in `512/crashes` again came [a second late](../plant-load.md). Neither that nor the loops' longest hold-ups were traced.

## The columns

A line is one run. A host's begins with: the worst guest's dropouts; s outside SYNCED; guests never SYNCED; s after the boot, the pause and the restart; CPU in all and the daemon's, %; median bound and worst error, ns. `none` is not within 8 s, or no reading.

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

## The medians at 3ea7571

A cell has the median of the runs and their range, with misses in bold. A *floor* is the best that an earlier trial reached, or what the bare machine needs. A *bare* host gives the daemon neither weight nor priority.

| goal | target | floor | 0.6.0, shared | 0.5.0, shared | 0.6.0, own | 0.5.0, own |
|---|---|---|---|---|---|---|
| runs with a dropout: 512 guests on 32 cores | 0 | | 0 of 6 | 0 of 6 | 0 of 6 | |
| ... loops | 0 | | 0 of 9 | **3** of 9 | 0 of 9 | **5** of 9 |
| ... 128 on 2 | 0 | | 0 of 3 | 0 of 3 | 0 of 3 | **1** of 3 |
| ... 24 on 8 | 0 | | 0 of 3 | 0 of 3 | 0 of 3 | 0 of 3 |
| ... 24 on 8, for 5 minutes in all | 0 | | 0 of 3 | | 0 of 3 | |
| ... 24 on 4 and on 2, for 10 minutes each | 0 | | 0 of 12 | | 0 of 12 | |
| ... 256 on 4, bare or not | 0 | | 0 of 6 | 0 of 6 | 0 of 6 | **1** of 6 |
| ... 1,024 on 8 | 0 | | 0 of 3 | **1** of 3 | 0 of 3 | **2** of 3 |
| ... 1,024 on 4 | 0 | | 0 of 3 | **3** of 3 | **3** of 3 | **3** of 3 |
| 512 on 32: boot, s | 1 | | 0.55 (0.51 to 0.61) | **1.48** (**1.39** to **1.80**) | 0.52 (0.48 to 0.55) | |
| ... pause | 0.3 | | 0.26 (0.20 to 0.29) | **0.83** (**0.78** to **1.05**) | 0.25 (0.20 to **0.44**) | |
| ... restart | 0.3 | | 0.29 (0.22 to **0.44**) | **1.02** (**0.85** to **1.22**) | **0.36** (0.24 to **0.47**) | |
| ... CPU, % | | | 158 (147 to 178) | 176 (161 to 182) | 246 (211 to 269) | |
| 24 on 8: boot, s | 0.15 | | **0.19** (**0.17** to **0.19**) | **0.35** (**0.30** to **0.38**) | **0.18** (**0.17** to **0.22**) | **0.44** (**0.24** to **0.48**) |
| ... pause | 0.1 | 0.08 | **0.14** (**0.13** to **0.14**) | **0.20** (**0.19** to **0.20**) | **0.15** (**0.12** to **0.17**) | **0.19** (**0.18** to **0.20**) |
| ... restart | 0.1 | 0.08 | **0.16** | **0.22** (**0.22** to **0.23**) | **0.16** | **0.22** (**0.21** to **0.28**) |
| ... CPU, % | 7.5 | 5 | **7.8** (**7.7** to **8.0**) | 7.1 (6.9 to **7.9**) | 24.1 (23.1 to 25.5) | 26.0 (25.4 to 27.2) |
| 256 on 4: boot, s | 0.5 | | **0.90** (**0.89** to **1.08**) | **1.50** (**1.40** to **1.54**) | **1.10** (**0.97** to **1.16**) | **1.63** (**1.36** to **1.77**) |
| ... pause | 0.25 | 0.15 | **0.26** (0.24 to **0.31**) | **0.46** (**0.45** to **0.48**) | 0.24 (0.19 to **0.26**) | **0.51** (**0.41** to **0.56**) |
| ... restart | 0.25 | 0.15 | **0.26** (**0.253** to **0.31**) | **0.55** (**0.48** to **0.57**) | **0.32** (**0.28** to **0.42**) | **0.58** (**0.52** to **0.72**) |
| ... CPU, % | 25 | 18 | **41** (**38** to **50**) | **52** (**49** to **60**) | 133 (120 to 146) | 145 (127 to 154) |
| 1,024 on 8: boot, s | 1.2 | | **1.91** (**1.64** to **2.25**) | **3.51** (**3.08** to **3.82**) | **2.33** (**2.18** to **2.60**) | **4.23** (**3.88** to **4.88**) |
| ... pause | 0.45 | 0.15 | **0.52** (0.45 to **0.67**) | **1.17** (**0.90** to **over 8**) | **0.48** (0.44 to **0.70**) | **1.06** (**0.89** to **1.30**) |
| ... restart | 0.45 | 0.15 | **0.56** (**0.53** to **0.83**) | **1.58** (**1.25** to **over 8**) | **0.75** (**0.56** to **0.83**) | **1.24** (**0.99** to **1.25**) |
| ... CPU, % | 65 | 40 | **137** (**132** to **172**) | **149** (**137** to **172**) | 243 (234 to 288) | 326 (296 to 354) |
| 256 on 4, bare: boot, s | 1.5 | | **1.63** (**1.60** to **1.80**) | **2.25** (**1.88** to **2.94**) | 1.30 (1.26 to **2.36**) | **2.77** (**1.81** to **2.95**) |
| ... pause | 1.5 | | 0.81 (0.68 to 1.29) | 1.16 (1.01 to 1.31) | 0.98 (0.55 to 1.26) | 1.18 (0.95 to 1.25) |
| ... restart | 1.5 | | 1.11 (1.01 to 1.38) | 1.16 (1.11 to 1.23) | 0.98 (0.98 to 1.24) | 1.19 (0.82 to 1.36) |
| 1,024 on 4: boot, s | 3 | | **4.22** (**4.20** to **4.74**) | **over 8** | **5.18** (**4.59** to **over 8**) | **over 8** |
| ... pause | 3 | | 1.22 (1.00 to 1.57) | **over 8** | 2.25 (1.27 to 2.32) | **over 8** |
| ... restart | 3 | | 1.09 (1.04 to 1.29) | **over 8** | 1.56 (1.06 to 1.66) | **over 8** |
| loops: the slowest of those three, s | 3 | | 1.14 (0.66 to 2.11) | 2.32 (1.58 to **7.25**) | 0.98 (0.69 to 3.00) | 2.70 (2.13 to **over 8**) |
| worst error on a full host, ns | 500 | | 157 (88 to 461) | 273 (90 to **658**) | 158 (100 to 332) | 352 (106 to **580**) |
| ferrowind: p99 error, ns | 100 | 50 to 60 | **105** (**103** to **111**) | **105** (**105** to **107**) | **103** (97 to **105**) | **121** (**117** to **143**) |
| ... worst | 250 | 120 to 130 | 189 (168 to 191) | 179 (173 to 180) | 211 (201 to 224) | **255** (235 to **288**) |
| the median agent of an idle host: bound, ns | 120 | 93 | 61 (60 to 62) | 97 (90 to 98) | 77 (66 to 80) | 116 (115 to 118) |
| ... CPU to start, ms | 4 | | **11.5** (**11.2** to **12.1**) | **17.6** (**16.8** to **17.9**) | **11.1** (**11.1** to **11.7**) | **16.9** (**15.8** to **17.9**) |
| ... memory, MB | 1.5 | | 1.0 | **2.5** | 1.0 | **2.6** |
| ... threads | 4 | | **6** | **10** | **6** | **10** |
| a read, over `clock_gettime`: 1 thread | 1.25 | 0.76 | 1.19 (1.17 to 1.25) | **1.75** (**1.53** to **1.86**) | | |
| ... 16 on a handle | 1.25 | 0.76 | 1.25 (1.25 to **1.26**) | **40** (**39** to **40**) | | |
| ... with UTC, 1 thread | 1.7 | | 1.66 (1.64 to **1.79**) | **7.62** (**5.78** to **8.07**) | | |
| ... with UTC, 16 | 1.7 | | **1.75** (**1.75** to **1.81**) | **92** (**90** to **93**) | | |

With 1,024 own oscillators on 4 cores, the worst guest left SYNCED once, for 0.4 to 1.6 s. In five of 0.5.0's runs with a dropout on own oscillators, a busy disk delayed the daemon's restart.
Beside 64 boots a second, the 512 missed the target for a restart in five runs of six.
On another VM, the long runs of 24 on 8 met their CPU target, with 6.4 to 7.1%. There ferrowind's worst error, with own oscillators on both paths, was **261** to **299** ns.

| | target | 0.6.0 | 0.5.0 |
|---|---|---|---|
| hold-ups over 50 µs, each second: staggered | 0 | **14** (**5** to **32**) | **16** (**9** to **23**) |
| ... drawn | 0 | **75** (**32** to **99**) | **4** (**3** to **9**) |
| ... busy guests | 0 | **14** (**9** to **29**) | **22** (**16** to **25**) |
| the median of those over 10 µs, µs | | 34 (32 to 42) | 28 (20 to 35) |
| the longest, ms | 0.05 | **23** (**8** to **50**) | **28** (**3** to **40**) |

| miss | what limits it |
|---|---|
| Dropouts of 1,024 on 4 | With 256 guests to a core, [a millisecond of work costs 300 ms of waiting](../dense-boot.md), and an own oscillator's margin is under 2 s. That was traced in other runs than these |
| An agent's threads | Both [ways to merge two](../crowds-boot.md#what-it-came-to) would weaken the rescue of a starved agent |
| A read with UTC | The translation is [about 100 instructions](../read-cost.md#utc-beside-a-busy-hardware-thread). They probably cost more where two threads share a physical core |
