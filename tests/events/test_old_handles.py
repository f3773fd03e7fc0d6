"""What `cotime audit` says while one application is without a bound, and the agent is SYNCED."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from counter_file import CounterFile
from known_bug import known_bug, the_bug
from prerequisites import require, require_root
from rig import PREFIX, WITH_BINDING, wait_for
from test_audit import SECOND, audit, good_moment, places_of

APPLICATION = """
import cotime, os, sys, time
if sys.argv[2:]:
    os.setgroups([]), os.setgid(65534), os.setuid(65534)
clock = cotime.Clock(sys.argv[1])
while input():
    print(time.time_ns(), int(clock.now().status is cotime.Status.SYNCED), flush=True)
"""


def idle_application(plant, *as_observer):
    """Returns what makes it read, and gives when it did and whether that was SYNCED."""
    def read():
        process.stdin.write(b"read\n")
        return [int(word) for word in process.stdout.readline().split()]

    process = plant.start(sys.executable, "-c", APPLICATION, plant.clock("press"), *as_observer,
                          env=WITH_BINDING, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    wait_for(lambda: read()[1], 20, "SYNCED reading")
    return read


def lose_folder(plant):
    plant.kill(plant.agents["press"])
    for file in plant.folder.glob("press.clock*"):
        file.unlink()


def wait_until_judged(place):
    def cause_now():
        now = time.time_ns()
        cause = audit(now, now, *place)["stretches"][0]["cause"]
        return cause in (None, "old_page") and [cause]

    return wait_for(cause_now, 60, "record of the new clock")


def lose_too(plant, things):
    if "daemon" in things:
        plant.kill(plant.daemon)
    if "region" in things:
        (plant.regions / "guest-press").unlink()
    if "lock" in things:
        (plant.regions / "daemon.lock").unlink()
    if "state" in things:
        shutil.rmtree(plant.folder / "press")
    if "daemon" in things:
        plant.start_daemon()


def has_container():
    return os.readlink("/proc/self/ns/pid") != "pid:[4026531836]"


@pytest.mark.parametrize("things", [
    "", "region", "region daemon lock", "region state", "region daemon state",
    pytest.param("region daemon lock state", marks=known_bug("audit-misses-a-late-follower"))])
def test_a_reading_on_a_folder_that_was_lost_with_no_agent_is_not_good(plant, things):
    if "state" in things:
        require(os.geteuid() == 0 and not has_container(), "a view of every process")
    plant.start_daemon()
    plant.boot("press")
    host = "press", *places_of(plant)[0]
    wait_for((plant.folder / "press/last-page").exists, 20, "note of the boot")
    read = idle_application(plant)
    lose_folder(plant)
    lose_too(plant, things)
    plant.boot("press")
    time.sleep(1)  # A handle that nobody can tell of its loss notices the silence.
    wait_until_judged(host)
    moment, synced = read()
    assert not synced
    causes = audit(moment, moment, *host)["causes"]
    with the_bug():
        assert causes == {"old_page": 1}
    plant.kill(plant.agents["press"])  # The operator can say that nobody has those files any more.
    [stand_in] = plant.folder.glob("press.clock.old-*")
    stand_in.unlink()
    plant.boot("press")
    good_moment(host)


@pytest.mark.parametrize("name", ["press.clock", "press.clock.ceiling"])
def test_nor_is_one_on_a_file_that_comes_back_before_the_agent(plant, name):
    plant.start_daemon()
    plant.boot("press")
    places = places_of(plant)
    read = idle_application(plant)
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 3 * SECOND, 20, "margin")
    plant.kill(plant.agents["press"])
    copy = (plant.folder / name).read_bytes()
    os.truncate(plant.folder / name, 0)
    moment, synced = read()
    assert not synced
    (plant.folder / name).write_bytes(copy)
    time.sleep(0.05)  # For its next attempt to follow.
    read()
    plant.boot("press")
    wait_for(lambda: read()[1], 20, "SYNCED reading")
    good_moment(places[0])
    assert audit(moment, moment, *places[0])["verdict"] == "bad"


def test_root_finds_out_when_the_last_such_application_has_gone(plant):
    require(os.geteuid() == 0 and not has_container(), "a view of every process")
    plant.start_daemon()
    plant.boot("press")
    host = "press", *places_of(plant)[0]
    idle_application(plant)
    application = plant.processes[-1]
    lose_folder(plant)
    plant.boot("press")
    time.sleep(3)
    assert list(plant.folder.glob("press.clock.old-*"))
    plant.kill(application)
    good_moment(host)


def end_container(container):
    os.kill(int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()), signal.SIGKILL)
    container.wait()


def start_in_container(plant, before="true"):
    return plant.start("unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c",
                       f'{before} && exec "$@"', "sh", PREFIX / "bin/cotime-guest", "--name", "press",
                       "--regions", plant.regions, "--clock", plant.folder / "run/clock",
                       "--state", plant.folder / "press")


@pytest.mark.parametrize(("memory", "region", "cause"),
                         [("own", "held", None), ("shared", "removed", None), ("shared", "kept", None),
                          ("shared", "held", "old_page")])
def test_a_new_container_is_good_if_nobody_outside_can_have_had_its_clock(plant, memory, region, cause):
    require_root()
    plant.start_daemon()
    host = "press", "--regions", plant.regions
    for folder in plant.folder / "run", plant.regions / "run":
        folder.mkdir()
    mount = f"mount {'-t tmpfs none' if memory == 'own' else f'--bind {folder}'} {plant.folder}/run"
    container = start_in_container(plant, mount)
    wait_for(lambda: len(list(plant.folder.glob("press/last-*"))) == 2, 20, "notes of the boot")
    good_moment(host)
    end_container(container)
    for file in folder.iterdir():
        file.unlink()
    if region == "removed":
        (plant.regions / "guest-press").unlink()
        wait_for(lambda: "guest_stopped" in str(plant.hosts_log()), 20, "line")
    if region == "held":
        with (plant.regions / "guest-press").open() as file:
            plant.start("sleep", 600, stdin=file)
    start_in_container(plant, mount)
    assert wait_until_judged(host) == [cause]


def test_an_agent_that_cannot_search_learns_from_the_daemon_that_its_last_region_is_free(plant):
    require_root()
    plant.start_daemon()
    host = "press", "--regions", plant.regions
    (memory := plant.regions / "run").mkdir()
    (plant.folder / "run").symlink_to(memory)
    container = start_in_container(plant)
    wait_for(lambda: len(list(plant.folder.glob("press/last-*"))) == 2, 20, "notes of the boot")
    end_container(container)
    for file in memory.iterdir():
        file.unlink()
    with (plant.regions / "guest-press").open():
        (plant.regions / "guest-press").unlink()
        start_in_container(plant)
        wait_for(lambda: list(plant.folder.glob("run/clock.old-*")), 20, "doubt")
    good_moment(host)


@known_bug("audit-misses-an-observer-that-read-ahead")
def test_a_reading_of_an_observer_that_had_read_ahead_is_not_good(plant):
    require_root()
    plant.folder.chmod(0o755)
    plant.start_daemon()
    plant.boot("bystander")
    counter = CounterFile(plant.folder / "counter", plant.clock("bystander"))
    plant.boot("press", *counter.flags, "--oscillator", "shared")
    host = "press", *places_of(plant)[0]
    read = idle_application(plant, "as an observer")
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.let_a_round_fall_due()
    counter.jump(3600 * SECOND)
    read()
    counter.jump(-3600 * SECOND)
    plant.agents["press"].send_signal(signal.SIGCONT)
    good_moment(host)
    moment, synced = read()
    assert not synced
    verdict = audit(moment, moment, *host)["verdict"]
    with the_bug():
        assert verdict != "good"
