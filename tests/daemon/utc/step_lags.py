"""Steps a daemon's stand-in clock, and prints how many microseconds each step left translations wrong.

    step_lags.py UPSETS PIPE COUNT
"""

import mmap
import os
import random
import sys
import time

import cotime

upsets = memoryview(mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)).cast("q")
pipe, clock, pauses = os.open(sys.argv[2], os.O_WRONLY), cotime.Clock(), random.Random(1)


def offset():
    now = clock.now()
    utc = clock.to_utc(now)
    return utc.time_ns - now.time_ns, utc.error_ns


for _ in range(int(sys.argv[3])):
    time.sleep(pauses.uniform(0.02, 0.03))
    before, _ = offset()
    stepped = time.perf_counter_ns()
    upsets[0] += 10**9
    os.write(pipe, bytes(8))
    while abs((now := offset())[0] - before - 10**9) > now[1] + 10**8:
        time.sleep(20e-6)
    print((time.perf_counter_ns() - stepped) // 1000)
