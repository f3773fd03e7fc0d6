"""Times the Python package's calls on an open clock, checks their answers, and prints JSON: ns a sample."""

import array
import json
import struct
import time
from collections.abc import Callable
from statistics import median
from timeit import Timer

import cotime

REPEATS = 7


def cost(call: Callable[[], object], samples: int = 1) -> float:
    calls = max(1, 50_000 // samples)
    return median(Timer(call).repeat(REPEATS, calls)) * 1e9 / calls / samples


def arrays(clock: cotime.Clock, count: int) -> dict[str, float]:
    stamps = bytearray(count * cotime.STAMP_SIZE)
    readings, utc, back = (bytearray(count * struct.calcsize(cotime.READING_FORMAT)) for _ in range(3))
    before = time.time_ns()
    for index in range(count):
        clock.stamp_into(stamps, index)
    after = time.time_ns()

    def convert_and_translate() -> None:
        clock.convert_into(stamps, readings)
        clock.to_utc_into(readings, utc)

    forth = cost(convert_and_translate, count)
    moments = array.array("q")
    for moment, error, *_ in struct.iter_unpack(cotime.READING_FORMAT, utc):
        if error == cotime.UNBOUNDED or not before - error <= moment <= after + error:
            raise SystemExit(f"a stamp of {before} to {after} became {moment} within {error}")
        moments.append(moment)
    return {f"convert and to_utc, array of {count}": forth,
            f"from_utc, array of {count}": cost(lambda: clock.from_utc_into(moments, back), count)}


def main() -> None:
    with cotime.Clock() as clock:
        before = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        reading, room = clock.now(), bytearray(cotime.STAMP_SIZE)
        after = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        if not before - reading.error_ns <= reading.time_ns <= after + reading.error_ns:
            raise SystemExit(f"{before} to {after} read as {reading}")
        stamps = [clock.stamp() for _ in range(1000)]
        costs = {"time.monotonic_ns": cost(time.monotonic_ns), "now": cost(clock.now),
                 "stamp": cost(clock.stamp), "stamp_into": cost(lambda: clock.stamp_into(room, 0)),
                 "synced_until": cost(clock.synced_until), "to_utc": cost(lambda: clock.to_utc(reading)),
                 "host_quality": cost(lambda: clock.host_quality(500, 1000)),
                 "convert, list of 1000": cost(lambda: clock.convert(stamps), len(stamps))}
        with cotime.Clock(observer=True) as observer:
            costs["observer's now"] = cost(observer.now)
        with clock.cycle_hz(480_000_000, 0, 0, cotime.UNBOUNDED) as cycle:  # A tick is due at every wait.
            costs["wait for a due tick of a rate"] = cost(cycle.wait)
        for count in 10, 1000, 1_000_000:
            costs |= arrays(clock, count)
    print(json.dumps(costs))


if __name__ == "__main__":
    main()
