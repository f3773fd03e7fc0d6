# What the fixes since 0.4.0 cost

The two commits ran in turn, three times each, on a fresh VM with 32 vCPUs that ran nothing else: 5f774ca, which is 0.4.0, and eca9d15. Nothing was tuned.

    taskset -c 0-7 scripts/bench --seconds 10 full-host/24-on-8 &
    taskset -c 8-15 scripts/bench recovery &
    taskset -c 16-31 scripts/bench reads

The three rows ran side by side, each on its own cores. Every run is listed, in order.

| | 0.4.0 | with the fixes |
|---|---|---|
| a read in one thread, ns | 31.5, 31.6, 31.5 | 37.3, 37.7, 37.2 |
| a read in each of 16 threads on one handle, ns | 32.6, 32.7, 32.5 | 911, 851, 900 |
| ... its p99.99, µs | 0.38, 0.39, 0.45 | 41, 56, 44 |
| a stamp, ns | 11.4, 11.3, 11.3 | 11.3, 12.5, 11.3 |
| full host of 24 on 8 cores: dropouts, and time outside SYNCED while they work | none | none |
| ... SYNCED after a pause, shared oscillators, s | 0.149, 0.156, 0.149 | 0.207, 0.213, 0.196 |
| ... the same, own oscillators | 0.156, 0.153, 0.154 | 0.200, 0.215, 0.203 |
| ... after a daemon's restart, shared | 0.269, 0.261, 0.268 | 0.295, 0.376, 0.299 |
| ... the same, own | 0.281, 0.288, 0.267 | 0.289, 0.306, 0.297 |
| ... after a boot, shared | 0.333, 0.297, 0.403 | 0.295, 0.325, 0.386 |
| ... CPU, shared, % of a core | 7.41, 7.33, 6.89 | 6.74, 8.17, 7.30 |
| ... CPU, own | 23.2, 25.0, 23.7 | 23.4, 26.2, 24.0 |
| idle host: SYNCED after an outage or a pause, own at 128 Hz, ms | 156, 158, 151 | 201, 191, 194 |
| ... the same, shared at `auto` | 151, 160, 180 | 230, 263, 233 |

In the second run with the fixes, the VM's CPUs waited 5.2 s in all for the cloud's. In the other five they waited under 1 s.

The reads pay for [each handle's mark](../../docs/internals/clock-page.md#a-handles-mark), which is one compare-and-swap on a line that all the handle's threads share. We had guessed "much more" for 16 threads, and it is 28 times. They read without a pause, which no sampler does, but a real-time thread should not share its handle with such a loop.
Boots and CPU did not change by more than the runs differ.

## Again at e626ced

The method was the same. By then a stamp was a whole read, and each call took a [recovery slot](../bugs/library-needs-static-tls.md) by a second compare-and-swap.

| | 0.4.0 | with the fixes |
|---|---|---|
| a read in one thread, ns | 32.5, 31.4, 31.6 | 42.5, 41.4, 42.1 |
| a read in each of 16 threads on one handle, ns | 32.7, 32.6, 32.8 | 1,299, 1,129, 1,195 |
| ... its p99.99, µs | 0.38, 0.35, 0.47 | 41, 28, 29 |
| a stamp, ns | 13.9, 11.7, 12.0 | 49.2, 47.8, 48.4 |
| full host of 24 on 8 cores: dropouts, and time outside SYNCED while they work | none | none |
| ... SYNCED after a pause, shared oscillators, s | 0.165, 0.155, 0.145 | 0.210, 0.198, 0.214 |
| ... the same, own oscillators | 0.156, 0.152, 0.147 | 0.211, 0.190, 0.202 |
| ... after a daemon's restart, shared | 0.349, 0.262, 0.224 | 0.402, 0.318, 0.380 |
| ... the same, own | 0.288, 0.309, 0.228 | 0.406, 0.470, 0.423 |
| ... after a boot, shared | 0.292, 0.379, 0.254 | 0.404, 0.460, 0.279 |
| ... the same, own | 0.245, 0.234, 0.302 | 0.453, 0.398, 0.414 |
| ... CPU, shared, % of a core | 7.02, 6.77, 7.37 | 7.58, 7.00, 7.15 |
| ... CPU, own | 24.3, 25.4, 22.1 | 25.4, 26.6, 24.4 |
| idle host: SYNCED after an outage or a pause, own at 128 Hz, ms | 149, 162, 157 | 206, 198, 206 |
| ... the same, shared at `auto` | 148, 157, 147 | 284, 279, 195 |

In the first run with the fixes, the VM's CPUs waited 2.3 s for the cloud's. Boots and restarts on a full host are now about 0.1 s slower than in the first table. We have not traced that.

## Again at ceb5545

The method was the same, and these are the figures that the manual gives.

| | 0.4.0 | with the fixes |
|---|---|---|
| a read in one thread, ns | 31.7, 31.7, 31.8 | 51.9, 49.6, 41.7 |
| a read in each of 16 threads on one handle, ns | 33.0, 32.6, 32.8 | 1,125, 1,125, 1,187 |
| ... its p99.99, µs | 0.67, 0.49, 0.33 | 48, 54, 40 |
| a stamp, ns | 11.4, 12.9, 12.2 | 54.5, 52.7, 49.2 |
| full host of 24 on 8 cores: dropouts, and time outside SYNCED while they work | none | none |
| ... SYNCED after a pause, shared oscillators, s | 0.163, 0.166, 0.152 | 0.200, 0.203, 0.210 |
| ... the same, own oscillators | 0.155, 0.149, 0.137 | 0.202, 0.185, 0.210 |
| ... after a daemon's restart, shared | 0.237, 0.219, 0.216 | 0.322, 0.364, 0.343 |
| ... the same, own | 0.268, 0.283, 0.235 | 0.366, 0.391, 0.349 |
| ... after a boot, shared | 0.340, 0.299, 0.270 | 0.391, 0.352, 0.411 |
| ... the same, own | 0.260, 0.244, 0.262 | 0.493, 0.355, 0.476 |
| ... CPU, shared, % of a core | 7.93, 7.39, 8.13 | 8.16, 7.96, 7.79 |
| ... CPU, own | 24.8, 26.4, 24.5 | 27.8, 27.2, 26.2 |
| idle host: SYNCED after an outage or a pause, own at 128 Hz, ms | 164, 151, 159 | 196, 213, 203 |
| ... the same, shared at `auto` | 176, 258, 146 | 262, 234, 292 |

In the runs with the fixes, the VM's CPUs waited 12, 24 and 6 s for the cloud's, and in the others 1 to 6 s. The two slow reads came in the first two of those, so they may be the machine's.
A boot of 256 guests [was measured apart](../bugs/crowd-boots-late.md).
