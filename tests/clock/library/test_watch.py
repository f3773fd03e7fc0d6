"""The descriptor, with a daemon and an agent of its own, which the tests kill."""

import asyncio
import os
import select
import subprocess
import time

import cotime
import pytest
from cotime import Reason
from known_bug import known_bug, the_bug

MS = 1_000_000
HOUR = 3600 * 10**9


@pytest.fixture
def own_clock(plant):
    plant.start_daemon()
    plant.boot("press", "--oscillator", "own")
    with cotime.Clock(plant.clock("press")) as opened:
        deadline = time.monotonic() + 10
        while opened.synced_until() - opened.now().time_ns < 700 * MS:
            assert time.monotonic() < deadline
            time.sleep(0.05)
        yield opened


def next_news(watch, past):
    while True:
        assert select.select([watch], [], [], 10)[0]
        if (notice := watch.check()).reason is not past:
            return notice


def test_with_the_agent_dead_notice_comes_before_the_end(plant, own_clock):
    plant.kill(plant.agents["press"])
    promised = own_clock.synced_until()
    with own_clock.watch(400 * MS, HOUR) as watch:
        assert watch.check().reason is Reason.STEADY
        assert select.select([watch], [], [], 0)[0] == []
        warning = next_news(watch, Reason.STEADY)
        assert (warning.reason, warning.synced_until_ns) == (Reason.ENDING, promised)
        assert promised - 400 * MS <= warning.reading.time_ns
        assert warning.reading.status is cotime.Status.SYNCED
        end = next_news(watch, Reason.ENDING)
        assert (end.reason, end.synced_until_ns) == (Reason.NOT_SYNCED, 0)
        assert end.reading.time_ns >= promised


def test_a_watch_with_a_long_interval_finds_the_recovery_that_its_next_notice_needs(plant, own_clock):
    plant.kill(plant.daemon)
    plant.on_host("mark", "press")
    with own_clock.watch(0, HOUR) as watch:
        assert next_news(watch, Reason.DISRUPTED).reason is Reason.NOT_SYNCED
        plant.start_daemon()
        while next_news(watch, Reason.NOT_SYNCED).reason is not Reason.STEADY:
            pass


def test_asyncio_hears_of_a_disruption_once(plant, own_clock):
    async def reasons():
        heard = asyncio.Queue()
        with own_clock.watch(0, 5 * MS) as watch:
            asyncio.get_running_loop().add_reader(watch, lambda: heard.put_nowait(watch.check().reason))
            seen = [await heard.get()]
            plant.on_host("mark", "press")
            while Reason.DISRUPTED not in seen or seen[-1] is not Reason.STEADY:
                seen.append(await asyncio.wait_for(heard.get(), 10))
            asyncio.get_running_loop().remove_reader(watch)
        return seen

    seen = asyncio.run(asyncio.wait_for(reasons(), 20))
    assert seen[0] is Reason.STEADY
    assert seen.count(Reason.DISRUPTED) == 1


def test_the_actuator_stops_while_it_is_still_synced(plant, own_clock, prefix):
    actuator = plant.start(prefix / "examples/actuator", stdout=subprocess.PIPE, text=True,
                           env={"COTIME_CLOCK": str(plant.clock("press"))})
    assert actuator.stdout.readline().startswith("armed")
    plant.kill(plant.agents["press"])
    promised = own_clock.synced_until()
    stopped = next(int(line.split()[1]) for line in actuator.stdout if line.startswith("safe"))
    assert promised - 100 * MS <= stopped < promised


@known_bug("inherited-watch-takes-the-notice")
def test_a_forked_childs_check_leaves_its_parent_the_wake_up(own_clock):
    with own_clock.watch(0, HOUR) as watch:
        assert select.select([watch], [], [], 10)[0]
        if (child := os.fork()) == 0:
            try:
                watch.check()
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        with the_bug():
            assert select.select([watch], [], [], 0)[0]


def test_bad_input_and_a_closed_watch_are_named(own_clock):
    with pytest.raises(OSError, match="invalid argument"):
        own_clock.watch(0, 0)
    watch = own_clock.watch(0, HOUR)
    own_clock.close()
    assert watch.check().reason is Reason.STEADY
    watch.close()
    with pytest.raises(ValueError, match="closed"):
        watch.fileno()
