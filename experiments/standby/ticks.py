"""For `cotime sim --app`: fires on TAI at 100 Hz, and fails if a tick after the first is untrusted.

    PYTHONPATH=python LD_LIBRARY_PATH=build/lib \
      build/bin/cotime sim experiments/standby/24-on-tai.toml --app 'python3 experiments/standby/ticks.py 93'
"""

import os
import sys
import time

import cotime

start_ns = int(os.environ["COTIME_SIM_START_NS"])
trusted = 0
untrusted: list[float] = []
with cotime.Clock() as clock, clock.cycle(period_ns=10_000_000, phase_ns=0, tolerance_ns=10_000_000,
                                          max_error_ns=1_000, timescale=cotime.Timescale.TAI) as cycle:
    while (second := (time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - start_ns) / 1e9) < float(sys.argv[1]):
        if cycle.wait().outcome is not cotime.Outcome.UNTRUSTED:
            trusted += 1
        elif trusted:
            untrusted.append(second)
print(f"guest {os.environ['COTIME_SIM_GUEST']}: {trusted} trusted, {len(untrusted)} not: {untrusted[:3]}")
sys.exit(1 if untrusted or not trusted else 0)
