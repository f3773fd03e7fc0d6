"""What `cotime audit` says while one application is without a bound, and the agent is SYNCED."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from counter_file import CounterFile
from known_bug import known_bug, the_bug
from plant import Plant
from prerequisites import require, require_root
from rig import PREFIX, WITH_BINDING, agent_command, cotime, daemon_command, wait_for
from test_audit import SECOND, audit, good_moment, places_of, text_of

NOBODY = 65534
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
    assert causes in ({}, {"old_page": 1})  # At worst it passes for a first launch.
    with the_bug():
        assert causes == {"old_page": 1}
    plant.kill(plant.agents["press"])  # The operator can say that nobody has those files any more.
    [stand_in] = plant.folder.glob("press.clock.old-*")
    stand_in.unlink()
    plant.boot("press")
    good_moment(host)


@known_bug("audit-misses-a-late-follower")
def test_a_reading_on_the_last_path_is_not_good_if_the_guests_name_changes_too(plant: Plant) -> None:
    plant.start_daemon()
    plant.boot("press")
    wait_for((plant.folder / "press/last-page").exists, 20, "note of the boot")
    read = idle_application(plant)
    plant.kill(plant.agents["press"])
    plant.on_host("mark", "press")
    plant.clock = lambda _: plant.folder / "elsewhere/clock"
    plant.boot("lathe", state=plant.folder / "press")
    cause = wait_until_judged(("lathe", "--regions", plant.regions))
    moment, synced = read()
    assert not synced
    for guest in ["press"], []:
        command = [PREFIX / "bin/cotime", "audit", *guest, "--regions", plant.regions, "--since",
                   text_of(moment), "--until", text_of(moment), "--json"]
        answer = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        assert json.loads(answer)["verdict"] in ("bad", "unknown")
    with the_bug():
        assert cause == ["old_page"]


@pytest.mark.parametrize("name", ["press.clock", "press.clock.ceiling"])
def test_a_reading_on_a_file_that_comes_back_before_the_agent_is_not_good(plant, name):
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


@pytest.mark.parametrize(("runs", "cause"), [(True, "agent_held_up"), (False, "marker")])
def test_a_marker_excuses_an_agent_only_if_the_whole_guest_was_paused(plant, runs, cause):
    plant.start_daemon()
    plant.boot("press")
    read = idle_application(plant)
    plant.agents["press"].send_signal(signal.SIGSTOP)
    os.waitpid(plant.agents["press"].pid, os.WUNTRACED)
    plant.on_host("mark", "press")
    if runs:
        assert not read()[1]
    time.sleep(3.5)
    assert not read()[1]
    plant.agents["press"].send_signal(signal.SIGCONT)
    [line] = wait_for(lambda: [line for line in plant.hosts_log() if not line["goes_on"]], 20, "its end")
    assert line["cause"] == cause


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


class Relaunched:
    """A guest whose agent cannot search, and each of whose lives begins on an empty folder."""

    def __init__(self, plant: Plant) -> None:
        self.plant, self.region = plant, plant.regions / "guest-press"
        self.host = "press", "--regions", plant.regions
        self.user = {"user": NOBODY, "group": NOBODY, "cwd": "/"} if os.geteuid() == 0 else {}
        for folder in (plant.folder, plant.regions) if self.user else ():
            os.chown(folder, NOBODY, NOBODY)
        for program in "cotime-host", "cotime-guest":
            shutil.copy(PREFIX / "bin" / program, plant.folder)
        self.start_daemon()
        self.launch(plant.folder / "guest/last-page")
        plant.wait_for_logs()

    def start(self, command: Callable[[Path, Path], list]) -> subprocess.Popen:
        program, *flags = command(self.plant.regions, self.plant.folder)
        return self.plant.start(self.plant.folder / program.name, *flags, **self.user)

    def start_daemon(self) -> None:
        self.daemon = self.start(daemon_command)

    def hold_daemon_up(self) -> None:
        self.daemon.send_signal(signal.SIGSTOP)
        os.waitpid(self.daemon.pid, os.WUNTRACED)

    def launch(self, until_there_is: Path) -> None:
        self.agent = self.start(agent_command)
        wait_for(until_there_is.exists, 20, until_there_is.name)

    def shut_down(self) -> None:
        self.plant.kill(self.agent)
        for file in self.plant.folder.glob("clock*"):
            file.unlink()

    def relaunch_on_a_new_region(self) -> None:
        self.shut_down()
        self.region.unlink(missing_ok=True)
        self.launch(self.plant.folder / "clock.sock")


def expect_good_with_no_help(guest: Relaunched) -> None:
    """At worst the time is unknown, until `PATH.old-*` is deleted with the agent stopped."""
    cause = wait_until_judged(guest.host)
    if cause == ["old_page"]:
        guest.plant.kill(guest.agent)
        [stand_in] = guest.plant.folder.glob("clock.old-*")
        stand_in.unlink()
        guest.launch(guest.plant.folder / "clock")
        good_moment(guest.host)
    with the_bug():
        assert cause == [None]


def test_a_life_that_the_daemon_never_saw_leaves_no_doubt_behind(plant: Plant) -> None:
    guest = Relaunched(plant)
    with guest.region.open():  # So the third life ends before it has been cleared.
        guest.hold_daemon_up()
        for _ in range(2):
            guest.relaunch_on_a_new_region()
        guest.daemon.send_signal(signal.SIGCONT)
        assert wait_until_judged(guest.host) == ["old_page"]
        plant.kill(guest.agent)
    guest.relaunch_on_a_new_region()
    good_moment(guest.host)


@pytest.mark.parametrize("late", [
    "a little", pytest.param("very", marks=known_bug("relaunch-stays-unknown"))])
def test_a_relaunch_on_the_same_region_is_good_beside_a_late_daemon(plant: Plant, late: str) -> None:
    guest = Relaunched(plant)
    guest.hold_daemon_up()
    guest.shut_down()
    guest.launch(plant.folder / "clock.sock" if late == "very" else plant.regions / "in-use-press")
    time.sleep(0.55)  # An agent does not wait this long for a holder to let go.
    guest.daemon.send_signal(signal.SIGCONT)
    expect_good_with_no_help(guest)


@pytest.mark.parametrize("state", ["kept", "lost"])
def test_a_relaunch_beside_a_late_daemon_is_not_good_while_the_region_is_held(plant: Plant,
                                                                              state: str) -> None:
    guest = Relaunched(plant)
    with guest.region.open():
        guest.hold_daemon_up()
        guest.shut_down()
        if state == "lost":
            shutil.rmtree(plant.folder / "guest")
        guest.launch(plant.folder / "clock.sock")
        guest.daemon.send_signal(signal.SIGCONT)
        assert wait_until_judged(guest.host) == ["old_page"]


def test_an_agent_that_cannot_search_doubts_a_lost_region_though_its_state_is_lost_too(plant: Plant) -> None:
    guest = Relaunched(plant)
    good_moment(guest.host)
    with guest.region.open():
        guest.shut_down()
        shutil.rmtree(plant.folder / "guest")
        guest.relaunch_on_a_new_region()
        assert wait_until_judged(guest.host) == ["old_page"]
    good_moment(guest.host)


def test_a_relaunch_is_good_beside_a_record_that_began_late(plant: Plant) -> None:
    guest = Relaunched(plant)
    good_moment(guest.host)
    (lock := plant.regions / "daemon.lock").unlink()
    wait_for(lambda: lock.exists() and lock.stat().st_size > 8 * 8193, 20, "new record")
    guest.shut_down()
    guest.launch(plant.folder / "clock.sock")
    good_moment(guest.host)


@known_bug("relaunch-stays-unknown")
def test_a_relaunch_is_good_after_its_region_was_deleted_in_an_outage(plant: Plant) -> None:
    guest = Relaunched(plant)
    plant.kill(guest.daemon)
    guest.relaunch_on_a_new_region()
    guest.start_daemon()
    expect_good_with_no_help(guest)


def test_a_loss_that_no_daemon_saw_is_not_forgotten_while_another_guest_leaves(plant: Plant) -> None:
    guest = Relaunched(plant)
    other = plant.regions / "guest-lathe"
    agent = plant.start(plant.folder / "cotime-guest", "--regions", plant.regions, "--name", "lathe",
                        "--clock", plant.clock("lathe"), "--state", plant.folder / "lathe", **guest.user)
    wait_for((plant.folder / "lathe/last-page").exists, 20, "note of the boot")
    plant.kill(agent)
    with guest.region.open(), other.open():
        plant.kill(guest.daemon)
        guest.relaunch_on_a_new_region()
        guest.start_daemon()
        assert wait_until_judged(guest.host) == ["old_page"]
        other.unlink()
        guest.relaunch_on_a_new_region()
        time.sleep(2)  # For the agent to ask the record again.
        assert wait_until_judged(guest.host) == ["old_page"]


def test_a_guest_that_was_wholly_removed_in_an_outage_begins_as_a_new_one(plant: Plant) -> None:
    def epoch() -> int:
        return json.loads(cotime("now", "--clock", plant.folder / "clock", "--json").stdout)["epoch"]

    guest = Relaunched(plant)
    first = epoch()
    for process in guest.agent, guest.daemon:
        plant.kill(process)
    shutil.rmtree(plant.folder / "guest")
    guest.relaunch_on_a_new_region()
    guest.start_daemon()
    # Every file is as it would be if an application had outlived them all.
    assert wait_until_judged(guest.host) == ["old_page"]
    plant.kill(guest.agent)
    [stand_in] = plant.folder.glob("clock.old-*")
    stand_in.unlink()
    guest.launch(plant.folder / "clock")
    good_moment(guest.host)
    assert epoch() == first


@pytest.mark.parametrize("is_held", [False, pytest.param(True, marks=known_bug("first-epoch-is-used-again"))])
def test_the_first_epoch_comes_back_only_if_nobody_has_the_lost_region(plant: Plant, is_held: bool) -> None:
    def epoch() -> int:
        return json.loads(cotime("now", "--clock", plant.folder / "clock", "--json").stdout)["epoch"]

    guest = Relaunched(plant)
    first = epoch()
    # A stop is logged as a dropout, which only a guest that has been SYNCED can have.
    wait_for(lambda: plant.on_host("status")["guests"][0]["status"] == "SYNCED", 20, "report")
    plant.kill(guest.agent)
    shutil.rmtree(plant.folder / "guest")
    with guest.region.open() as region:
        if not is_held:
            region.close()
        guest.region.unlink()
        wait_for(lambda: is_held or "guest_stopped" in str(plant.hosts_log()), 20, "line")
        guest.relaunch_on_a_new_region()
        cause = wait_until_judged(guest.host)
    last = epoch()
    assert last % 2**32 == first % 2**32  # It is still on the host's timescale.
    with the_bug():
        assert (cause, last != first) == ((["old_page"], True) if is_held else ([None], False))


def test_a_page_that_was_lost_with_no_agent_leaves_later_epochs_alike(plant: Plant) -> None:
    def epoch(guest: str) -> int:
        return plant.in_guest(guest, "now")["epoch"]

    plant.start_daemon()
    for name in "lathe", "press":
        plant.boot(name)
    plant.kill(plant.agents["press"])
    plant.clock("press").unlink()
    plant.boot("press")
    before = {name: epoch(name) for name in ("lathe", "press")}
    plant.kill(plant.daemon)
    plant.start_daemon("off", "--identity", "another host")
    wait_for(lambda: all(epoch(name) != old for name, old in before.items()), 20, "new epochs")
    assert epoch("press") == epoch("lathe")


def test_a_new_container_needs_no_consent_to_be_behind_the_last(plant: Plant) -> None:
    require_root()
    plant.start_daemon("off", "--reference", "tai", "--steering-limit-ppm", 1)
    (plant.folder / "run").mkdir()
    mount = f"mount -t tmpfs none {plant.folder}/run"
    container = start_in_container(plant, mount)
    wait_for(lambda: len(list(plant.folder.glob("press/last-*"))) == 2, 20, "notes of the boot")
    end_container(container)
    plant.kill(plant.daemon)
    plant.start_daemon()
    plant.boot("bystander")
    start_in_container(plant, mount)
    good_moment(("press", "--regions", plant.regions))


def test_roots_agent_does_not_wait_for_its_search_once_the_daemon_knows(plant: Plant) -> None:
    require(os.geteuid() == 0 and not has_container(), "a view of every process")
    for number in range(5000):  # It paces itself as in a crowd, and takes minutes.
        (plant.regions / f"other-{number}").touch()
    plant.start_daemon()
    plant.boot("press")
    wait_for((plant.folder / "press/last-page").exists, 20, "note of the boot")
    lose_folder(plant)
    with (plant.regions / "guest-press").open():
        (plant.regions / "guest-press").unlink()
        plant.boot("press")
    good_moment(("press", "--regions", plant.regions))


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
    assert verdict != "bad" and plant.in_guest("press", "now")["status"] == "SYNCED"  # For all others.
    with the_bug():
        assert verdict != "good"
