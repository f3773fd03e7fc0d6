"""Kernel stamps and event loops, in Python."""

import array
import asyncio
import struct
import time

import cotime
import pytest
from rig import wait_for


def truth():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def test_a_bridge_takes_a_pair_in_a_call_with_no_stamps(clock):
    with clock.bridge(time.CLOCK_MONOTONIC_RAW, limit_ppm=100_000) as bridge:
        time.sleep(0.1)
        stamp = truth()
        assert bridge.from_kernel_into(array.array("q"), bytearray()) == 0
        from_pair = truth() - stamp
        time.sleep(0.1)
        assert bridge.from_kernel(stamp).error_ns < from_pair + 1_000_000


def test_a_bridge_converts_an_array_and_outlives_its_clock(clock):
    with cotime.Clock() as other:
        bridge = other.bridge(time.CLOCK_MONOTONIC_RAW, limit_ppm=1)
    with bridge:
        stamps = array.array("q", (truth() for _ in range(1000)))
        room = bytearray(len(stamps) * struct.calcsize(cotime.READING_FORMAT))
        assert bridge.from_kernel_into(stamps, room) == len(stamps)
        readings = [cotime.Reading(*fields) for fields in struct.iter_unpack(cotime.READING_FORMAT, room)]
        for stamp, reading in [*zip(stamps, readings), (stamps[500], bridge.to_kernel(stamps[500]))]:
            assert abs(reading.time_ns - stamp) <= reading.error_ns < cotime.UNBOUNDED
        assert bridge.from_kernel(stamps[7]) == readings[7]
        with pytest.raises(ValueError, match="room"):
            bridge.from_kernel_into(stamps, room[:32])
    with pytest.raises(ValueError, match="the bridge is closed"):
        bridge.from_kernel_into(stamps, room)
    with pytest.raises(OSError):
        clock.bridge(time.CLOCK_PROCESS_CPUTIME_ID)


@pytest.mark.parametrize("timescale", [cotime.Timescale.REFERENCE, cotime.Timescale.UTC])
def test_asyncio_gets_the_ticks_of_a_cycle(clock, timescale):
    async def take(count):
        queue = asyncio.Queue()
        asyncio.get_running_loop().add_reader(cycle, lambda: queue.put_nowait(cycle.recheck(cycle.wait())))
        return [await asyncio.wait_for(queue.get(), 10) for _ in range(count)]

    with clock.cycle(5_000_000, 123, 5_000_000, cotime.UNBOUNDED, timescale=timescale) as cycle:
        wait_for(cycle.trusted_until, 10, "translation")
        ticks = asyncio.run(take(20))
        assert cycle.recheck(ticks[0]).outcome is cotime.Outcome.UNTRUSTED
        now = time.time_ns() if timescale is cotime.Timescale.UTC else truth()
        assert ticks[-1].deadline_ns < cycle.now().time_ns < now + 10**10 < ticks[-1].deadline_ns + 10**11
    assert all(tick.outcome <= cotime.Outcome.LATE and tick.deadline_ns % 5_000_000 == 123 for tick in ticks)
    assert ticks[-1].deadline_ns - ticks[0].deadline_ns == sum(tick.missed + 1 for tick in ticks[1:]) * 5e6
