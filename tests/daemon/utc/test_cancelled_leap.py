"""Linux cancels a leap second if its clock is stepped on that day, but goes on announcing it."""

import os
import sys
import time

from rig import PREFIX, WITH_BINDING, run, wait_for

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


def start_before_a_leap(plant, seconds, *flags):
    # The stand-in announces its leap for this machine's next midnight, which must not pass meanwhile.
    while DAY - time.time_ns() % DAY < 60 * SECOND:
        time.sleep(1)
    midnight = (time.time_ns() // DAY + 1) * DAY
    offset = midnight - seconds * SECOND - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    plant.start_daemon("off", *flags, env=os.environ | {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"),
                                                        "OTHER_UTC": f"{offset} 0", "OTHER_LEAP": "1"})
    plant.boot("press")
    return offset, midnight


def test_a_leap_from_before_the_first_daemon_bounds_no_deadline_beyond_it(plant):
    _, midnight = start_before_a_leap(plant, 100, "--steering-limit-ppm", 1)

    def bounded():
        code = (f"import cotime; clock = cotime.Clock('{plant.clock('press')}')\n"
                f"for at in -2, 2, -2: print(clock.from_utc({midnight} + at * 10**9).error_ns < 10**9)")
        before, beyond, again = run(sys.executable, "-c", code, env=WITH_BINDING).stdout.split()
        return before == again == "True" and beyond

    assert wait_for(bounded, 30, "a bounded deadline") == "False"


def test_a_leap_that_is_announced_but_does_not_come_leaves_no_wrong_translation(plant):
    offset, midnight = start_before_a_leap(plant, 3)
    verdict = run(sys.executable, "-c", JUDGE, plant.clock("press"), offset, midnight, env=WITH_BINDING)
    assert int(verdict.stdout) == 0
