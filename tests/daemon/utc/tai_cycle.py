"""Runs a 1 kHz cycle on TAI until it is terminated, and then writes its ticks to the file that it is given.

It begins when a daemon runs, and the cycle has a margin for its restart. It then prints the truth once in
100 ticks, if that is so. A tick is its outcome, the cycle's time and bound, and the truth on both sides.
"""

import json
import signal
import sys
import time
from pathlib import Path

import cotime

ticks, ended = [], []
signal.signal(signal.SIGTERM, lambda *_: ended.append(True))
signal.alarm(120)
with cotime.Clock() as clock, clock.cycle(10**6, 0, 50_000, 1000, cotime.Timescale.TAI) as cycle:
    def has_margin():
        return cycle.trusted_until() - cycle.now().time_ns > 400e6 and clock.host_standing().age_ns < 20e6

    while not ended and not has_margin():
        time.sleep(0.01)
    while not ended:
        outcome = cycle.wait().outcome
        before = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        now = cycle.now()
        after = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        ticks.append((outcome, now.time_ns, now.error_ns, before, after))
        if len(ticks) % 100 == 0 and has_margin():
            print(after, flush=True)
Path(sys.argv[1]).write_text(json.dumps(ticks))
