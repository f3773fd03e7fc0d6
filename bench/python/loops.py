"""As bench/loops, through Python: ns for a call of the bridge, and ns late in a loop and in asyncio."""

import array
import asyncio
import json
import struct
import time
from statistics import median, quantiles

import cotime

TICKS = 2000


def truth() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def time_bridge(bridge: cotime.Bridge, count: int) -> float:
    readings = bytearray(count * struct.calcsize(cotime.READING_FORMAT))
    costs = []
    for _ in range(2000 if count < 1000 else 3):
        samples = [(truth(), time.time_ns(), truth()) for _ in range(count)]
        stamps = array.array("q", (stamp for _, stamp, _ in samples))
        began = time.perf_counter_ns()
        bridge.from_kernel_into(stamps, readings)
        costs.append(time.perf_counter_ns() - began)
        converted = struct.iter_unpack(cotime.READING_FORMAT, readings)
        for (before, _, after), (moment, error, *_) in zip(samples, converted):
            if error == cotime.UNBOUNDED or not before - error <= moment <= after + error:
                raise SystemExit(f"a stamp of {before} to {after} became {moment} within {error}")
    return median(costs)


def time_firing(clock: cotime.Clock, in_asyncio: bool) -> list[int]:
    """By the truth, since the cheapest call of Python's takes less than a reading does."""
    lateness: list[int] = []
    cycle = clock.cycle(1_000_000, 0, 50_000, 1000)
    loop = asyncio.new_event_loop()

    def fire() -> None:
        tick = cycle.wait()
        lateness.append(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - tick.deadline_ns)
        if tick.outcome is cotime.Outcome.UNTRUSTED or lateness[-1] < -1000:
            raise SystemExit(f"{tick} is untrusted or early")
        if len(lateness) == TICKS:
            loop.stop()

    if in_asyncio:
        loop.add_reader(cycle, fire)
        loop.run_forever()
    while len(lateness) < TICKS:
        fire()
    loop.close()
    return lateness


def main() -> None:
    with cotime.Clock() as clock, clock.bridge(time.CLOCK_REALTIME) as bridge:
        figures = {f"Python from_kernel of {count}": time_bridge(bridge, count) for count in (1, 50, 10**6)}
        for name in "plain loop", "asyncio":
            lateness = time_firing(clock, name == "asyncio")
            figures[f"Python {name}, median lateness"] = median(lateness)
            figures[f"Python {name}, p99 lateness"] = quantiles(lateness, n=100)[-1]
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
