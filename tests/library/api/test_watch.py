"""The descriptor, with a daemon and an agent of its own, which the tests kill."""

import asyncio
import json
import os
import select
import subprocess
import threading
import time

import cotime
import pytest
from cotime import Reason
from known_bug import known_bug, the_bug
from rig import wait_for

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


def is_ready(watch):
    return bool(select.select([watch], [], [], 0)[0])


def results_until_the_end(watch, wait):
    seen = []
    while seen[-1:] != [Reason.NOT_SYNCED] and wait():
        seen.append(watch.check().reason)
    return seen


def in_a_child(work):
    """Gives what `work` returns, which must be JSON, once every process that it forks has ended too."""
    source, sink = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.write(sink, json.dumps(work()).encode())
        finally:
            os._exit(0)
    os.close(sink)
    # A long answer fills the pipe, and a process that becomes a daemon waits for its parent to be reaped.
    reaper = threading.Thread(target=os.waitpid, args=(child, 0))
    reaper.start()
    with os.fdopen(source) as answer:
        text = answer.read()
    reaper.join()
    return json.loads(text)


@known_bug("inherited-watch-takes-the-notice")
def test_a_forked_childs_check_leaves_its_parent_the_wake_up(own_clock):
    with own_clock.watch(0, HOUR) as watch:
        assert select.select([watch], [], [], 10)[0]
        assert in_a_child(lambda: watch.check().reason) == Reason.STEADY
        was_left_ready = is_ready(watch)
        assert watch.check().reason is Reason.STEADY
        with the_bug():
            assert was_left_ready


def test_a_child_whose_parent_only_waits_gets_its_notice_and_does_not_spin(plant, own_clock):
    plant.kill(plant.agents["press"])
    with own_clock.watch(300 * MS, HOUR) as watch:
        seen = in_a_child(lambda: results_until_the_end(watch, lambda: select.select([watch], [], [], 10)[0]))
    assert Reason.ENDING in seen and seen[-1] == Reason.NOT_SYNCED
    assert len(seen) < 50


def test_a_program_that_becomes_a_daemon_keeps_its_epoll_set_and_does_not_spin(plant, own_clock):
    def become_a_daemon():
        watch = own_clock.watch(300 * MS, HOUR)
        loop = select.epoll()
        loop.register(watch, select.EPOLLIN)
        opener = os.getpid()
        if os.fork() != 0:
            os._exit(0)
        wait_for(lambda: not os.path.exists(f"/proc/{opener}"), 10, "the opener's end")
        loop.modify(watch, select.EPOLLIN)
        return results_until_the_end(watch, lambda: loop.poll(10))

    plant.kill(plant.agents["press"])
    seen = in_a_child(become_a_daemon)
    assert Reason.ENDING in seen and seen[-1] == Reason.NOT_SYNCED
    assert len(seen) < 50


def test_bad_input_and_a_closed_watch_are_named(own_clock):
    with pytest.raises(OSError, match="invalid argument"):
        own_clock.watch(0, 0)
    watch = own_clock.watch(0, HOUR)
    own_clock.close()
    assert watch.check().reason is Reason.STEADY
    watch.close()
    with pytest.raises(ValueError, match="closed"):
        watch.fileno()
