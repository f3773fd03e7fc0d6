"""`cotime mark` reaches whoever has a lost region, or fails. It takes no region in use for a lost one."""

import os
import shutil
import subprocess
import time

import pytest
from holders import DAEMON, VOID, Device, as_user, hold
from lost_regions import mapping, mark_as_owner
from prerequisites import require, require_root
from rig import PREFIX, cotime, daemon_command, run, wait_for

CONTAINER = ["unshare", "--pid", "--mount-proc", "--kill-child"]


@pytest.mark.parametrize("who", ["--all", "press"])
@pytest.mark.parametrize("bound", ["folder", "file"])
@pytest.mark.parametrize("loss", ["deleted", "renamed", "emptied"])
def test_a_container_that_knows_the_region_by_another_path_is_reached(plant, press, who, bound, loss):
    place = plant.folder / "inside"
    place.mkdir() if bound == "folder" else place.touch()
    bind = f'mount --bind {plant.regions if bound == "folder" else press.path} {place} && exec "$@"'
    hold(plant, 0, mapping(place / "guest-press" if bound == "folder" else place),
         "unshare", "--mount", "sh", "-c", bind, "sh")
    plant.kill(plant.daemon)
    press.path.rename(plant.regions / "aside") if loss == "renamed" else press.path.unlink()
    if loss == "emptied":
        (plant.regions / "daemon.lock").unlink()
    cotime("mark", who, "--regions", plant.regions)
    assert press.has_dated_marker() and press.signal() & VOID


@pytest.mark.parametrize("who", ["--all", "press"])
@pytest.mark.parametrize("suffix", ["~", ".old"])
def test_a_region_that_a_copy_has_pushed_aside_is_reached(plant, press, who, suffix):
    hold(plant, 0, mapping(press.path))
    plant.kill(plant.daemon)
    shutil.copy(press.path.rename(f"{press.path}{suffix}"), press.path)
    cotime("mark", who, "--regions", plant.regions)
    assert press.has_dated_marker()


def test_a_process_whose_main_thread_has_ended_is_reached(plant, press):
    holder = hold(plant, 0, f"{mapping(press.path)}\nimport ctypes, threading\nprint(flush=True)\n"
                            "threading.Thread(target=signal.pause).start(); ctypes.CDLL(None).syscall(60, 0)")
    wait_for(lambda: not os.path.exists(f"/proc/{holder.pid}/exe"), 10, "the main thread's end")
    plant.kill(plant.daemon)
    press.path.unlink()
    cotime("mark", "--all", "--regions", plant.regions)
    assert press.has_dated_marker()


@pytest.mark.parametrize("loss", ["seen", "unseen", "folder", "folder and daemon"])
def test_a_user_who_cannot_look_everywhere_fails_once_a_region_is_lost(plant, press, loss):
    hold(plant, 0, mapping(press.path))
    assert mark_as_owner(plant, "--all").returncode == mark_as_owner(plant, "press").returncode == 0
    # That copy is written in the background. It is the next daemon's only sign that it is not the first.
    on_disk = plant.folder / "host/timescale"
    wait_for(lambda: on_disk.exists() and any(on_disk.read_bytes()[:8]), 20, "the timescale on the disk")
    if loss != "seen":
        plant.kill(plant.daemon)
    for name in ["guest-press"] + ["daemon.lock", "timescale"] * ("folder" in loss):
        (plant.regions / name).unlink()
    if loss == "seen":
        wait_for(lambda: press.signal() & VOID, 10, "the daemon to see the loss")
    if loss == "folder and daemon":
        plant.start_daemon()
        wait_for((plant.regions / "timescale").exists, 10, "the new daemon")
    result = mark_as_owner(plant, "--all")
    assert result.returncode == 1 and "as root" in result.stderr


def mark_in_a_container(plant):
    return subprocess.call([*CONTAINER, PREFIX / "bin/cotime", "mark", "--all", "--regions", plant.regions])


@pytest.mark.parametrize("daemons_place", [[], CONTAINER], ids=["outside", "in another"])
@pytest.mark.parametrize("lost", [["guest-press"], ["guest-press", "daemon.lock"]], ids=" and ".join)
def test_root_in_a_container_fails_once_a_region_is_lost(plant, daemons_place, lost):
    require_root()
    press = Device(plant, "press", "ivshmem")
    press.alias.unlink()
    daemon = plant.start(*daemons_place, *daemon_command(plant.regions, plant.folder))
    wait_for(press.is_served, 10, "service")
    assert mark_in_a_container(plant) == 0
    plant.kill(daemon)
    for name in lost:
        (plant.regions / name).unlink()
    assert mark_in_a_container(plant) == 1


def test_a_loss_is_over_once_nobody_has_the_region(plant, press):
    press.path.unlink()
    wait_for(lambda: press.signal() & VOID, 10, "the daemon to see the loss")
    assert mark_in_a_container(plant) == 1
    press.file.close()
    wait_for(lambda: mark_in_a_container(plant) == 0, 10, "end of the loss")


def test_a_daemon_that_cannot_search_doubts_a_loss_until_root_has_marked_all(plant, press):
    plant.kill(plant.daemon)
    press.path.unlink()
    press.file.close()
    _, *flags = daemon_command(plant.regions, plant.regions)
    plant.start(shutil.copy(PREFIX / "bin/cotime-host", plant.folder), *flags, **as_user(DAEMON))
    wait_for((plant.regions / "without-region").exists, 10, "doubt")
    assert mark_as_owner(plant, "--all").returncode == 1
    cotime("mark", "--all", "--regions", plant.regions)
    assert mark_as_owner(plant, "--all").returncode == 0
    wait_for(lambda: not (plant.regions / "without-region").exists(), 20, "end of the doubt")


def test_a_restarted_container_with_shared_memory_of_its_own_has_lost_nothing(plant):
    require_root()
    life = (f'mount -t tmpfs none {plant.regions}; "$@" & '
            f"until [ {plant.folder}/host/timescale -nt {plant.folder}/began ]; do sleep 0.05; done; "
            f'sleep 0.2; "$0" mark --all --regions {plant.regions}')
    for _ in range(2):
        (plant.folder / "began").touch()
        time.sleep(0.05)  # A file's date is coarse.
        run(*CONTAINER, "sh", "-c", life, PREFIX / "bin/cotime", *daemon_command(plant.regions, plant.folder),
            timeout=30)


@pytest.mark.parametrize("daemon_runs", [True, False])
def test_a_region_that_was_duly_removed_is_no_loss(plant, press, daemon_runs):
    if not daemon_runs:
        plant.kill(plant.daemon)
    press.file.close()
    plant.on_host("provision", "press", "--remove")
    wait_for(lambda: mark_as_owner(plant, "--all").returncode == 0, 10, "the daemon to see the removal")


def test_marking_one_guest_looks_through_no_process_while_nothing_is_lost(plant):
    """A pipe stands in for the maps of a process, so a look at it would never end."""
    require_root()
    plant.start_daemon()
    plant.boot("press")
    os.mkfifo(plant.folder / "pipe")
    mount = f'mount --bind {plant.folder}/pipe /proc/{os.getpid()}/maps && exec "$@"'
    subprocess.run(["unshare", "--mount", "sh", "-c", mount, "sh", PREFIX / "bin/cotime", "mark", "press",
                    "--regions", plant.regions], timeout=20, check=True)


def test_a_region_in_use_on_an_overlay_is_marked_once(plant):
    require_root()
    lower, upper, work, merged = (plant.folder / "lower", *(plant.regions / name for name in "abc"))
    for folder in lower, upper, work, merged:
        folder.mkdir()
    mount = (f"mount -t tmpfs none {lower} && mount -t overlay none {merged} "
             f"-o xino=off,lowerdir={lower},upperdir={upper},workdir={work}")
    require(subprocess.call(["unshare", "--mount", "sh", "-c", mount]) == 0, "overlays")
    holder = hold(plant, 0, mapping(merged / "guest-press"), "unshare", "--mount", "sh", "-c",
                  f'{mount} && "$0" provision press --regions {merged} >&2 && exec "$@"',
                  PREFIX / "bin/cotime")
    result = subprocess.run(["nsenter", "--mount", "--target", str(holder.pid), PREFIX / "bin/cotime", "mark",
                             "--all", "--regions", merged], capture_output=True, text=True, check=True)
    assert (result.stdout, result.stderr) == ("press: marker 1\n", "")
