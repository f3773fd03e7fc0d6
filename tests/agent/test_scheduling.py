"""The real programs beside real-time tasks, as real-time tasks, and on a machine that keeps freezing."""

import contextlib
import itertools
import os
import re
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import pytest
from rig import PREFIX, of_each_thread, responders_of, wait_for
from stolen_time import StolenTime, require_quiet_machine, unless_time_was_stolen

CORES = sorted(os.sched_getaffinity(0))
WATCHED = {**os.environ, "COTIME_WATCHDOG": "1"}
SAMPLES_PER_LINE = 250
RESCUE_NS = 13_500_000  # Of the margin, for the rescue. A round is lifted 4.5 ms after the last one.
# It prints a line as it begins, and one for each stall that could cost a round. No task outranks it.
WITNESS = """import os, time
os.write(1, b"0 0\\n")
now = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
while True:
    time.sleep(0.0002)
    before, now = now, time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    if now - before > 600_000:
        os.write(1, b"%d %d\\n" % (before, now))
"""

needs_real_time = pytest.mark.skipif(subprocess.call(["chrt", "-f", "99", "true"]) != 0,
                                     reason="this user may not use real-time priorities")


def on(cores, priority=0):
    def prepare():
        os.sched_setaffinity(0, cores)
        if priority:
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))

    return {"preexec_fn": prepare}


def priorities(process):
    stats = (stat.split() for stat in of_each_thread(process.pid, "stat").values())
    return {stat[1].strip("()"): int(stat[39]) for stat in stats}


def blocks_without_yielding(plant, seconds):
    """The first and last time of each, its widest error, and how many of its samples were SYNCED."""
    with (plant.folder / "samples").open("w") as samples:
        sampler = plant.start(PREFIX / "examples/sampler", seconds, stdout=samples,
                              env={"COTIME_CLOCK": plant.clock("press")}, **on(CORES[-1:], 70))
    assert sampler.wait(20) == 0
    return [list(map(int, line.split())) for line in (plant.folder / "samples").read_text().splitlines()]


def synced_without_yielding(plant):
    return [synced for *_, synced in blocks_without_yielding(plant, 4)]


def watch_for_stalls(plant, cores):
    """The function tells for how long the hypervisor or the kernel stopped the cores between two times."""
    log = plant.folder / "stalls"
    with log.open("a") as lines:
        for core in cores:
            plant.start(sys.executable, "-c", WITNESS, stdout=lines, **on([core], 99))
    wait_for(lambda: len(log.read_text().splitlines()) >= len(cores), 10, "witnesses")

    def stalled(at, until):
        stalls = (map(int, line.split()) for line in log.read_text().splitlines())
        return sum(max(0, min(ended, until) - max(began, at)) for began, ended in stalls)

    return stalled


@needs_real_time
def test_a_sampler_that_never_yields_stays_synced_on_a_margin_of_20_ms(plant):
    """Any dropout fails it, unless the two cores stood still for all that the margin had to spare."""
    stalled = watch_for_stalls(plant, [CORES[0], CORES[-1]])
    plant.start_daemon(**on(CORES[:1], 1))  # Any other task could hold it up for that long.
    plant.start_agent("press", "--oscillator", "own", "--envelope-step-ppm", 50, **on(CORES[-1:]))

    def is_synced():
        nonlocal synced_at
        plant.wait_until("press", "SYNCED")
        dropouts = plant.in_guest("press", "status")["dropouts"]
        time.sleep(0.1)  # The rescuer learns of the margin at its next look.
        stayed = plant.in_guest("press", "status")["dropouts"] == dropouts
        synced_at = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        return stayed and plant.in_guest("press", "now")["status"] == "SYNCED"

    def is_clean_for_a_second():
        wait_for(is_synced, 20, "SYNCED")
        since = synced_at
        blocks = blocks_without_yielding(plant, 1)
        margin_ns = (1000 - min(widest for _, _, widest, _ in blocks)) * 20_000  # At 50 ppm.
        spare_ns = max(0, margin_ns - RESCUE_NS)
        for first, last, _, synced in blocks:
            if synced < SAMPLES_PER_LINE:
                wait_for(lambda: stalled(since - 20_000_000, last) > spare_ns, 5,
                         "stall that explains the dropout")
                return False
            since = first
        return True

    synced_at = 0
    with StolenTime(CORES) as stolen:
        clean = sum(itertools.islice(filter(None, (is_clean_for_a_second() for _ in range(40))), 7))
    with unless_time_was_stolen(stolen.frozen_s()):
        assert clean == 7


@needs_real_time
@pytest.mark.parametrize("oscillator", ["auto", "own"])
def test_a_sampler_that_never_yields_stays_synced(plant, oscillator):
    """tests/packaging/test_priorities.py does this for two minutes, with no privilege on this machine."""
    plant.start_daemon(**on(CORES[:1]))
    plant.boot("press", "--oscillator", oscillator, "--max-unchecked-s", 1, env=WATCHED, **on(CORES[-1:]))
    time.sleep(1)
    with StolenTime(CORES) as stolen:
        synced = synced_without_yielding(plant)
    if min(synced) < SAMPLES_PER_LINE:
        require_quiet_machine(stolen.frozen_s())
    assert sum(synced) == len(synced) * SAMPLES_PER_LINE == 4 * 50_000
    wait_for(lambda: {name for name, priority in priorities(plant.agents["press"]).items() if priority}
             == {"cotime-rescuer"}, 5, "return to normal priority")


def listens(address):
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


@needs_real_time
@pytest.mark.parametrize("mode", ["windows", "poll"])
@pytest.mark.parametrize("cores", [1, 2])
def test_programs_that_are_started_as_real_time_tasks_work(plant, mode, cores):
    """Every thread has the one priority, and the least, so that none can be given a lower."""
    def last_cores():
        return on(CORES[-cores:], 1)

    metrics = plant.free_address()
    plant.start_daemon(metrics, "--mode", mode, **last_cores())
    wait_for((plant.regions / "ring").exists, 10, "daemon")
    plant.start_agent("press", env=WATCHED, **last_cores())
    os.sched_setaffinity(0, CORES[:1])  # A core that polls would leave nothing for the commands.
    try:
        wait_for((plant.folder / "press.clock.sock").exists, 10, "agent")
        wait_for(lambda: listens(metrics), 10, "the metrics' port")
        wait_for(lambda: b"press" in urllib.request.urlopen(f"http://{metrics}/metrics", timeout=5).read(),
                 10, "admission")
        rounds = plant.in_guest("press", "status")["rounds"]
        wait_for(lambda: plant.in_guest("press", "status")["rounds"] > rounds, 10, "rounds")
        if cores > 1:
            plant.wait_until("press", "SYNCED")
        for program in (plant.agents["press"], plant.daemon):
            program.terminate()
            assert program.wait(2) == 0
    finally:
        os.sched_setaffinity(0, CORES)


def test_the_watchdog_spares_an_agent_that_is_often_frozen_or_has_few_rounds(plant):
    plant.start_daemon()
    plant.boot("press", env=WATCHED, start_new_session=True)
    plant.start_agent("lathe", "--sync-hz", 1, env=WATCHED)
    time.sleep(1)
    for _ in range(10):
        os.killpg(plant.agents["press"].pid, signal.SIGSTOP)
        time.sleep(0.45)
        os.killpg(plant.agents["press"].pid, signal.SIGCONT)
        time.sleep(0.05)
    assert [agent.poll() for agent in plant.agents.values()] == [None, None]
    plant.agents["press"].send_signal(signal.SIGSTOP)
    assert plant.agents["press"].wait(3) == -signal.SIGKILL


def turns_of_the_watchers(agent):
    """How often its watchdog has been given a core, and its rescuer too if it has one."""
    watchers = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            status = (process / "status").read_bytes()
            if b"cotime-watchdog" in status and b"PPid:\t%d\n" % agent.pid in status:
                watchers.append(process)
    assert watchers
    watchers += [Path(f"/proc/{agent.pid}/task/{thread}")
                 for thread, name in of_each_thread(agent.pid, "comm").items() if "rescuer" in name]
    return [(watcher / "schedstat").read_text().split()[2] for watcher in watchers]


def test_the_watchdog_and_the_rescuer_sleep_while_the_rounds_are_kept(plant):
    def slept_through_a_spell():
        before = turns_of_the_watchers(plant.agents["press"])
        time.sleep(1.5)  # It is longer than any slack, and than the main thread's sleep.
        return turns_of_the_watchers(plant.agents["press"]) == before

    plant.start_daemon()
    plant.boot("press", env=WATCHED)
    wait_for(slept_through_a_spell, 60, "spell with no wake-up")


def longest_wait_for_a_turn(daemon, seconds):
    """Of any responder. An idle one wakes every 31 ms."""
    responders = responders_of(daemon)
    last_turns, longest = {}, 0
    end = time.monotonic() + seconds
    while (now := time.monotonic()) < end:
        for thread, schedstat in of_each_thread(daemon.pid, "schedstat").items():
            if thread in responders:
                seen = last_turns.setdefault((thread, schedstat.split()[2]), now)
                longest = max(longest, now - seen)
        time.sleep(0.01)
    return longest


@needs_real_time
@pytest.mark.parametrize("busy", [False, True], ids=["beside-an-idle-core", "beside-a-busy-core"])
def test_no_responder_is_trapped_under_a_task_that_never_yields(plant, busy):
    """It could not even end there, and a crashed daemon would keep its lock.

    Its core alone says nothing, since from Linux 6.12 a filled core may give it turns for a while.
    """
    def responders_cores():
        stats = [stat.split() for stat in of_each_thread(daemon, "stat").values()]
        return {int(stat[38]) for stat in stats if "timing" in stat[1]}

    free, taken = CORES[0], CORES[-1]
    plant.start_daemon("off", **on([free, taken]))
    daemon = plant.daemon.pid
    wait_for(lambda: responders_cores() == {free, taken}, 10, "responders on both cores")
    os.sched_setaffinity(0, [free])
    try:
        loop = "import time\nend = time.monotonic() + 3\nwhile time.monotonic() < end: pass"
        if busy:
            plant.start("nice", sys.executable, "-c", loop, **on([free]))
        plant.start(sys.executable, "-c", loop, **on([taken], 10))
        for cores in [free], [free, taken]:  # Some kernels would leave the main thread under the loop too.
            os.sched_setaffinity(daemon, cores)
        with StolenTime(CORES) as stolen:
            longest = longest_wait_for_a_turn(plant.daemon, 2)
    finally:
        os.sched_setaffinity(0, CORES)
    print(f"the longest wait was {longest:.2f} s")
    with unless_time_was_stolen(stolen.frozen_s(), longest - 0.8):
        assert longest < 0.8  # The kernel's own throttle gives it a turn after 0.95 s.


def fill(plant, core):
    """For three seconds. The kernel's throttle still gives other tasks a turn once a second."""
    loop = "import time\nend = time.monotonic() + 3\nprint(flush=True)\nwhile time.monotonic() < end: pass"
    task = plant.start(sys.executable, "-c", loop, stdout=subprocess.PIPE, **on([core], 10))
    task.stdout.readline()
    return task


@needs_real_time
def test_a_daemon_that_crashes_under_a_task_that_never_yields_ends_within_the_guests_margin(plant):
    plant.start_daemon("off", "--cpu", CORES[-1])
    plant.boot("press")
    os.sched_setaffinity(0, CORES[:1])
    try:
        fill(plant, CORES[-1])
        plant.daemon.kill()
        wait_for(lambda: plant.daemon.poll() is not None, 0.4, "exit")
    finally:
        os.sched_setaffinity(0, CORES)


def await_an_idle_look(agent):
    """Returns a time just before its main thread ended a long sleep. The next such sleep lasts for 0.9 s."""
    stat, deadline = Path(f"/proc/{agent.pid}/status"), time.monotonic() + 30
    switches, changed, looked = None, time.monotonic(), time.monotonic()
    while looked < deadline:
        before, looked = looked, time.monotonic()
        latest = re.search(r"^voluntary_ctxt_switches:.*", stat.read_text(), re.MULTILINE)[0]
        if latest != switches:
            if before - changed > 0.7:
                return before
            switches, changed = latest, looked
        time.sleep(0.005)
    raise TimeoutError("the agent's main thread never slept for long")


def fill_just_after_a_look(plant, agent, core):
    """That is the worst moment. The rescue that the agent's next look needs would serve any call too."""
    for _ in range(10):
        woke = await_an_idle_look(agent)
        task = fill(plant, core)
        if time.monotonic() - woke < 0.3:
            return
        task.kill()
    raise TimeoutError("the task never started promptly")


def slowest_under_a_task_that_never_yields(plant, command):
    """The agent gets no command before, since that would have alerted its rescuer."""
    plant.start_daemon(**on(CORES[:1]))
    plant.start_agent("press", **on(CORES[-1:]))
    read = [PREFIX / "bin/cotime", "now", "--json", "--clock", plant.clock("press")]
    wait_for(lambda: b'"SYNCED"' in subprocess.run(read, capture_output=True).stdout, 20, "SYNCED")
    wait_for((plant.folder / "press.clock.sock").exists, 10, "the agent's socket")
    os.sched_setaffinity(0, CORES[:1])
    try:
        fill_just_after_a_look(plant, plant.agents["press"], CORES[-1])
        # One command may come just before the throttle's turn. Not all can, for two of its periods.
        ends = [time.monotonic()]
        while ends[-1] < ends[0] + 2:
            command()
            ends.append(time.monotonic())
    finally:
        os.sched_setaffinity(0, CORES)
    slowest = max(end - began for began, end in itertools.pairwise(ends))
    print(f"the slowest took {slowest:.2f} s")
    return slowest


@needs_real_time
def test_an_agent_under_a_task_that_never_yields_answers_as_promptly_as_it_is_rescued(plant):
    command = [PREFIX / "bin/cotime", "status", "--clock", plant.clock("press")]
    with StolenTime(CORES) as stolen:
        slowest = slowest_under_a_task_that_never_yields(plant, lambda: subprocess.call(command))
    with unless_time_was_stolen(stolen.frozen_s(), slowest - 0.4):
        assert slowest < 0.4


@needs_real_time
def test_an_agent_under_a_task_that_never_yields_answers_at_everybodys_socket_too(plant):
    def call():
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(f"{plant.clock('press')}.sock")
            client.sendall(b'{"command": "name"}\n')
            assert b"press" in client.makefile("rb").readline()

    with StolenTime(CORES) as stolen:
        slowest = slowest_under_a_task_that_never_yields(plant, call)
    with unless_time_was_stolen(stolen.frozen_s(), slowest - 1.1):
        assert slowest < 1.1  # The manual's "a second". rescue_policy_test.cpp shows why.
