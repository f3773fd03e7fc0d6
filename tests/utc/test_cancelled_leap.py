"""Linux cancels a leap second if its clock is stepped on that day, but goes on announcing it."""

import os
import sys
import time

from rig import PREFIX, WITH_BINDING, run

SECOND = 10**9
DAY = 86400 * SECOND

# Prints how many translations are outside their bound.
JUDGE = """
import sys, time, cotime
offset, midnight = map(int, sys.argv[2:])
utc = lambda: time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + offset
clock = cotime.Clock(sys.argv[1])
taken = []
end = max(utc(), midnight) + 10**9
while utc() < end:
    taken.append((utc(), clock.now(), utc()))
    time.sleep(0.005)
time.sleep(0.2)
results = [(before, clock.to_utc(reading), after) for before, reading, after in taken]
print(sum(not a - got.error_ns <= got.time_ns <= b + got.error_ns for a, got, b in results))
"""


def test_a_leap_that_is_announced_but_does_not_come_leaves_no_wrong_translation(plant):
    # The stand-in announces its leap for this machine's next midnight, which must not pass meanwhile.
    while DAY - time.time_ns() % DAY < 60 * SECOND:
        time.sleep(1)
    midnight = (time.time_ns() // DAY + 1) * DAY
    offset = midnight - 3 * SECOND - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    plant.start_daemon(env=os.environ | {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"),
                                         "OTHER_UTC": f"{offset} 0", "OTHER_LEAP": "1"})
    plant.boot("press")
    verdict = run(sys.executable, "-c", JUDGE, plant.clock("press"), offset, midnight, env=WITH_BINDING)
    assert int(verdict.stdout) == 0
