"""Time is served whatever the state disks do, and the operator is told what they do."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from ailing_disk import broken, frozen, full, hung, mounted, own_mounts  # noqa: F401
from prerequisites import require
from rig import PREFIX, cotime, of_each_thread, run, wait_for

pytestmark = pytest.mark.usefixtures("own_mounts", "short_holdover")

WATCHED = {**os.environ, "COTIME_WATCHDOG": "1"}
RECOVERY_S = 3
WRITE_TO_STDERR = "1 0x2 "
LOOKS_S = 6  # A program looks at its folder at least twice.


def ask(plant, *words):
    command = [PREFIX / "bin/cotime", *words, "--json", "--clock", plant.clock("press")]
    result = subprocess.run(command, capture_output=True, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {}


def is_synced(plant):
    return ask(plant, "now").get("status") == "SYNCED"


def start_both(plant):
    plant.start_daemon()
    plant.start_agent("press", env=WATCHED)


@pytest.mark.parametrize("ailment", [hung, frozen, full])
def test_both_programs_start_are_killed_and_start_again(plant, ailment):
    with ailment(plant.folder / "host"), ailment(plant.folder / "press"):
        for _ in range(2):
            start_both(plant)
            wait_for(lambda: is_synced(plant), RECOVERY_S, "SYNCED")
            time.sleep(2.5)  # Longer than the watchdog's patience and the holdover.
            assert is_synced(plant)
            for program in plant.daemon, plant.agents["press"]:
                assert program.poll() is None
                program.kill()
            plant.wait_until_readers_hold_over("press")


def test_an_agent_stops_cleanly_beside_a_disk_that_hangs(plant):
    with hung(plant.folder / "press"):
        start_both(plant)
        plant.wait_until("press", "SYNCED")
        plant.agents["press"].terminate()
        status = plant.agents["press"].wait(20)
    assert status == 0


def test_events_gives_up_on_a_disk_that_hangs(plant):
    with hung(plant.folder / "host"), hung(plant.folder / "press"):
        start_both(plant)
        wait_for(lambda: is_synced(plant), 20, "SYNCED")
        places = [("--clock", plant.clock("press")), ("--state", plant.folder / "host")]
        commands = [plant.start(PREFIX / "bin/cotime", "events", *place, stderr=subprocess.PIPE, text=True)
                    for place in places]
        for command in commands:
            assert "has not answered" in command.communicate(timeout=40)[1]
            assert command.returncode == 3


def test_a_disk_that_hangs_at_boot_refutes_nothing(plant):
    with hung(plant.folder / "press"):
        start_both(plant)
        wait_for(lambda: is_synced(plant), RECOVERY_S, "SYNCED")
        wait_for(lambda: ask(plant, "status").get("oscillator") == "shared", 10, "a shared oscillator")


@pytest.mark.parametrize("region_is_lost", [False, True])
def test_failed_floors_outlast_a_lost_page_beside_a_hung_disk(plant, region_is_lost):
    def floors_are_dropped():
        return ask(plant, "status").get("floors_dropped")

    floors = ("--transport", "lane", "--lane-floor-to-host-ns", 1_000_000)
    plant.start_daemon()
    plant.boot("press", *floors)
    wait_for((plant.folder / "press/press.failed-assumptions").exists, 20, "note")
    plant.kill(plant.daemon)  # So that no exchange shows the failure again.
    plant.kill(plant.agents["press"])
    plant.clock("press").unlink()
    if region_is_lost:
        (plant.regions / "guest-press").unlink()
    with hung(plant.folder / "press"):
        plant.start_agent("press", *floors)
        wait_for(lambda: ask(plant, "status").get("rounds"), 20, "a round")
        assert floors_are_dropped() or region_is_lost
    wait_for(floors_are_dropped, 10, "word from the disk")
    assert (plant.folder / "press/press.failed-assumptions").exists()


@pytest.mark.parametrize("side, key", [("press", "guest_copy"), ("host", "host_copy")])
def test_a_disk_that_stops_answering_is_called_failing_until_it_answers(plant, side, key):
    start_both(plant)
    wait_for(lambda: ask(plant, "calibration", "save"), 20, "save")
    with hung(plant.folder / side):
        wait_for(lambda: ask(plant, "calibration", "show").get(key) == "failing", 15, "word of the disk")
        assert is_synced(plant) and plant.agents["press"].poll() is None
    wait_for(lambda: ask(plant, "calibration", "show").get(key) == "ok", 15, "recovery")


def supervised(plant):
    return {**os.environ, "NOTIFY_SOCKET": str(plant.folder / "notify")}


@contextlib.contextmanager
def as_units(plant, side, moved=False):
    """systemd gives a writable mount in a read-only tree. Yields the program, and its folder as it sees it
    and as others do. A folder that a setting has `moved` is not the one that systemd names."""
    outside, inside = plant.folder / "outside", plant.folder / "inside"
    (outside / side).mkdir(parents=True)
    with mounted(inside, "--bind", "-o", "ro", outside), mounted(inside / side, "--bind", outside / side):
        named = plant.folder if moved else inside / side
        units = {"host": None, "press": None, side: {**supervised(plant), "STATE_DIRECTORY": str(named)}}
        states = {"host": plant.folder / "host", "press": plant.folder / "press", side: f"{inside / side}/"}
        plant.start_daemon(env=units["host"], state=states["host"])
        plant.boot("press", env=units["press"], state=states["press"])
        wait_for(lambda: ask(plant, "calibration", "save"), 20, "save")
        programs = {"press": plant.agents["press"], "host": plant.daemon}
        yield programs.pop(side), inside / side, outside / side
        assert [program.poll() for program in programs.values()] == [None]


def from_outside(script, inside, outside):
    subprocess.run(["unshare", "--mount", "sh", "-c", f'umount -l "$0" && {script}', inside, outside],
                   check=True)


@pytest.mark.parametrize("side, loss", [("press", 'mv "$1" "$1.old" && mkdir "$1"'), ("host", 'rm -r "$1"')],
                         ids=["replaced", "deleted"])
def test_a_program_ends_for_a_restart_once_systemds_mount_of_its_folder_is_gone(plant, side, loss):
    with as_units(plant, side) as (program, inside, outside):
        from_outside(loss, inside, outside)
        assert program.wait(10) == 0


@pytest.mark.parametrize("side", ["press", "host"])
def test_a_program_whose_folder_is_moved_aside_waits_for_the_next(plant, side):
    with as_units(plant, side) as (program, inside, outside):
        from_outside('mv "$1" "$1.old"', inside, outside)
        time.sleep(LOOKS_S)
        assert program.poll() is None
        shutil.copytree(f"{outside}.old", outside)
        assert program.wait(10) == 0


@pytest.mark.parametrize("side, loss", [("press", 'mv "$1" "$1.old"'), ("host", 'rm -r "$1"')],
                         ids=["replaced", "deleted"])
def test_a_folder_that_a_setting_names_is_waited_for_since_no_start_makes_it(plant, side, loss):
    with as_units(plant, side, moved=True) as (program, inside, outside):
        from_outside(loss, inside, outside)
        time.sleep(LOOKS_S + 2)
        assert program.poll() is None
        outside.mkdir()
        assert program.wait(10) == 0


def test_a_disk_that_gives_errors_stops_no_program(plant):
    with as_units(plant, "press") as (program, inside, _), broken(inside):
        time.sleep(LOOKS_S)
        assert program.poll() is None and is_synced(plant)


@pytest.mark.parametrize("ending, status", [(signal.SIGKILL, -signal.SIGKILL), (signal.SIGTERM, 0)])
def test_systemd_sees_a_crash_or_a_stop_while_the_disk_is_frozen(plant, ending, status):
    with frozen(plant.folder / "press"):
        plant.start_daemon()
        plant.start_agent("press", env=supervised(plant) | WATCHED)
        wait_for(lambda: "calibration" in ask(plant, "status").get("shortfalls", []), 20, "hung write")
        plant.agents["press"].send_signal(ending)
        assert plant.agents["press"].wait(RECOVERY_S) == status


def test_an_agent_keeps_the_time_while_its_stop_waits_for_a_frozen_disk(plant):
    """The stop waits for longer than the guest's margin of 1 s."""
    with frozen(plant.folder / "press"):
        plant.start_daemon()
        plant.start_agent("press", env=supervised(plant) | WATCHED)
        wait_for(lambda: "calibration" in ask(plant, "status").get("shortfalls", []), 20, "hung write")
        wait_for(lambda: is_synced(plant), 20, "SYNCED")
        plant.agents["press"].terminate()
        assert plant.agents["press"].wait(20) == 0
        assert plant.in_guest("press", "now")["status"] == "SYNCED"


def test_systemd_sees_a_crash_while_the_logs_disk_is_frozen(plant):
    """As with StandardError=append:FILE. JOURNAL_STREAM is then still set, for the standard output."""
    def log_is_stuck():
        children = " ".join(of_each_thread(plant.daemon.pid, "children").values()).split()
        return any(call.startswith(WRITE_TO_STDERR) for process in (plant.daemon.pid, *children)
                   for call in of_each_thread(process, "syscall").values())

    with frozen(logs := plant.folder / "logs"):
        run("fsfreeze", "--unfreeze", logs)
        with open(logs / "log", "a") as log:
            run("fsfreeze", "--freeze", logs)
            plant.start_daemon(env=supervised(plant) | {"JOURNAL_STREAM": "8:1"}, stderr=log)
        wait_for(log_is_stuck, 20, "hung write")
        plant.daemon.kill()
        assert plant.daemon.wait(RECOVERY_S) == -signal.SIGKILL


@pytest.fixture
def keeper(plant):
    """The agent's process for calibration. Those for other files come and go."""
    def only_child():
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                status = (process / "status").read_bytes()
                if b"cotime-disk" in status and b"PPid:\t%d\n" % plant.agents["press"].pid in status:
                    found.append(int(process.name))
        return len(found) == 1 and found[0]

    plant.start_daemon(env=supervised(plant))
    plant.boot("press", env=supervised(plant))
    wait_for(lambda: ask(plant, "calibration", "save"), 20, "save")
    return wait_for(only_child, 60, "process for the disk")


def test_a_disks_process_ends_with_its_program(plant, keeper):
    with open(os.pidfd_open(keeper)) as ended:
        plant.kill(plant.agents["press"])
        assert select.select([ended], [], [], 20)[0]


def test_a_program_ends_if_its_disks_process_is_killed(plant, keeper):
    os.kill(keeper, signal.SIGKILL)
    assert plant.agents["press"].wait(20) == -signal.SIGABRT


def test_a_disks_process_gets_the_priority_that_the_programs_threads_are_lent(plant, keeper):
    """It shares their locks, so it must not stay starved while they are rescued."""
    require(subprocess.call(["chrt", "-f", "1", "true"]) == 0, "real-time priority")
    for thread in of_each_thread(plant.agents["press"].pid, "comm"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setscheduler(thread, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
    wait_for(lambda: int(Path(f"/proc/{keeper}/stat").read_text().split()[17]) < 0, 20, "loan")


def test_a_disks_process_does_not_pass_for_a_holder_of_a_deleted_region(plant, keeper):
    agent = plant.agents["press"]
    for program in plant.daemon, agent:
        program.send_signal(signal.SIGSTOP)
        os.waitpid(program.pid, os.WUNTRACED)
    (plant.regions / "guest-press").unlink()
    result = cotime("mark", "--all", "--regions", plant.regions)
    assert f"process {agent.pid} has an earlier file" in result.stdout + result.stderr


def test_a_guest_that_comes_and_goes_while_the_hosts_disk_hangs_is_logged(plant):
    def come_and_go(name):
        plant.boot(name)
        time.sleep(2.5)  # The daemon looks once a second.
        cotime("mark", name, "--regions", plant.regions)
        time.sleep(2.5)
        plant.kill(plant.agents[name])
        (plant.regions / f"guest-{name}").unlink()
        time.sleep(2.5)

    def wait_for_log(name):
        wait_for(lambda: any(event["guest"] == name for event in plant.on_host("events")), 10, "event")

    plant.start_daemon()
    come_and_go("press")
    wait_for_log("press")
    with hung(plant.folder / "host"):
        come_and_go("lathe")
    wait_for_log("lathe")


def test_a_save_after_a_restore_outlasts_a_power_cut(plant):
    def save_outlasts_a_cut():
        wait_for(lambda: ask(plant, "calibration", "save"), 20, "save")
        run("cp", "--sparse=always", image, plant.folder / "cut.image")
        with mounted(plant.folder / "cut", "-o", "loop", plant.folder / "cut.image"):
            return (plant.folder / "cut/press/calibration.db").stat().st_size > 0

    image, disk = plant.folder / "disk.image", plant.folder / "disk"
    run("mkfs.ext4", "-q", image, "1G")  # On a small disk, ext4 delays no allocation.
    with mounted(disk, "-o", "loop", image):
        (disk / "press").mkdir()
        (plant.folder / "press").symlink_to(disk / "press")
        start_both(plant)
        assert save_outlasts_a_cut()
        run("sh", "-c", "cp -a press backup && mv press old && cp -aT backup press", cwd=disk)
        time.sleep(LOOKS_S)
        outlasts = save_outlasts_a_cut()
    assert outlasts
