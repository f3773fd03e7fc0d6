"""`cotime mark` reaches whoever has a lost region, or fails. It takes no region in use for a lost one."""

import contextlib
import os
import shutil
import subprocess
import time
import urllib.request
from datetime import datetime, timezone

import pytest
from known_bug import known_bug, the_bug
from plant import Plant
from prerequisites import require, require_root
from rig import PREFIX, cotime, daemon_command, run, wait_for
from test_lesser_users import DAEMON, as_user, hold
from test_marking import VOID, Device

CONTAINER = ["unshare", "--pid", "--mount-proc", "--kill-child"]
BARE_RECORD = 8 * 8193  # The size of a `daemon.lock` in which no daemon has noted its reference.


@pytest.fixture
def press(plant):
    """A region that is being served, and that this process does not map."""
    require_root()
    os.chown(plant.regions, DAEMON, DAEMON)
    plant.folder.chmod(0o755)
    device = Device(plant, "press", "ivshmem")
    device.memory.close()
    device.alias.unlink()
    plant.start_daemon()
    wait_for(device.is_served, 10, "service")
    yield device
    device.file.close()


def mark_as_owner(plant, who):
    tool = shutil.copy(PREFIX / "bin/cotime", plant.folder)  # The build may be out of its reach.
    return subprocess.run([tool, "mark", who, "--regions", plant.regions], capture_output=True, text=True,
                          check=False, **as_user(DAEMON))


def mapping(path):
    return f"file = open('{path}', 'r+b'); memory = mmap.mmap(file.fileno(), 0)"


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
def test_so_does_root_in_a_container(plant, daemons_place, lost):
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


def hosts_verdict(plant: Plant) -> str:
    """Of a moment at which the guest `steady` is good."""
    def verdict(*guest: str) -> str:
        command = [PREFIX / "bin/cotime", "audit", *guest, "--regions", plant.regions, "--since", moment,
                   "--until", moment]
        return {0: "good", 1: "bad"}.get(subprocess.call(command, stdout=subprocess.DEVNULL), "unknown")

    for _ in range(600):
        moment = datetime.now(timezone.utc).isoformat()
        if verdict("steady") == "good":
            return verdict()
        time.sleep(0.1)
    raise AssertionError("no good moment")


def start_daemon_that_cannot_search(plant: Plant, metrics: str = "off") -> None:
    _, *flags = daemon_command(plant.regions, plant.folder)
    flags[flags.index("--metrics") + 1] = metrics
    run("chown", "-R", str(DAEMON), plant.folder / "host")
    if not (program := plant.folder / "cotime-host").exists():
        shutil.copy(PREFIX / "bin/cotime-host", program)
    plant.daemon = plant.start(program, *flags, **as_user(DAEMON))


@pytest.mark.parametrize("record", [
    "lost with it", "lost twice", "lost twice, by a cut", "lost with the timescale too", "begun late",
    pytest.param("lost with both copies of the timescale",
                 marks=known_bug("host-is-good-beside-a-vm-with-no-region"))])
def test_no_host_is_good_after_a_loss_that_its_record_cannot_rule_out(plant: Plant, press: Device,
                                                                      record: str) -> None:
    lock = plant.regions / "daemon.lock"
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    wait_for((plant.folder / "host/timescale").exists, 20, "timescale on the disk")
    if record == "begun late":  # As after an upgrade.
        lock.unlink()
        wait_for(lambda: lock.exists() and lock.stat().st_size > BARE_RECORD, 20, "new record")
    plant.kill(plant.daemon)
    press.path.unlink()
    if record != "begun late":
        lock.unlink()
    if "timescale" in record:
        (plant.regions / "timescale").unlink()
    if "both copies" in record:
        shutil.rmtree(plant.folder / "host")
        (plant.folder / "host").mkdir()
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")
    if "twice" in record:
        os.truncate(lock, 0) if "cut" in record else lock.unlink()
    deadline = time.monotonic() + (20 if "both copies" in record else 12 if "twice" in record else 0)
    while (verdict := hosts_verdict(plant)) == "unknown" and time.monotonic() < deadline:
        pass
    with the_bug():
        assert verdict == "unknown"
    press.file.close()
    cotime("mark", "--all", "--regions", plant.regions)
    wait_for(lambda: hosts_verdict(plant) == "good", 60, "end of the doubt")


@pytest.mark.parametrize("gets_a_lease", [True, False])
def test_a_record_that_is_made_anew_forgets_no_lost_region(plant: Plant, press: Device,
                                                           gets_a_lease: bool) -> None:
    lock = plant.regions / "daemon.lock"
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    if not gets_a_lease:
        plant.kill(plant.daemon)
        os.chown(press.path, 0, DAEMON)
        press.path.chmod(0o660)
        start_daemon_that_cannot_search(plant)
        plant.boot("steady")
    press.path.unlink()
    wait_for(lambda: press.signal() & VOID, 20, "the daemon to see the loss")
    time.sleep(0.5)  # And to ask who has it.
    lock.unlink()
    wait_for(lambda: lock.exists() and lock.stat().st_size > BARE_RECORD, 20, "new record")
    plant.kill(plant.daemon)
    start_daemon_that_cannot_search(plant)
    if gets_a_lease:
        plant.boot("steady")
    deadline = time.monotonic() + 8  # The daemon takes some seconds to find a guest gone.
    while time.monotonic() < deadline:
        assert hosts_verdict(plant) != "good"


def upgrade_without_its_region(plant: Plant, press: Device) -> None:
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    (lock := plant.regions / "daemon.lock").unlink()
    wait_for(lambda: lock.exists() and lock.stat().st_size > BARE_RECORD, 20, "new record")
    plant.kill(plant.daemon)
    timescale = plant.regions / "timescale"
    os.truncate(timescale, timescale.stat().st_size - 8)  # Release 0.6.0 wrote a shorter one.
    press.path.unlink()
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")


def test_a_guest_that_left_at_the_upgrade_is_no_lost_vm(plant: Plant, press: Device) -> None:
    press.file.close()
    upgrade_without_its_region(plant, press)
    wait_for(lambda: hosts_verdict(plant) == "good", 30, "good moment")


@known_bug("host-is-good-beside-a-vm-with-no-region")
def test_but_one_that_runs_on_is(plant: Plant, press: Device) -> None:
    hold(plant, 0, mapping(press.path))
    upgrade_without_its_region(plant, press)
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        verdict = hosts_verdict(plant)
        with the_bug():
            assert verdict != "good"


@pytest.mark.parametrize("asks", [
    True, pytest.param(False, marks=known_bug("ended-vm-keeps-its-host-unknown"))])
def test_the_doubt_ends_with_the_vm_once_root_asks_for_the_status(plant: Plant, press: Device,
                                                                  asks: bool) -> None:
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    press.path.unlink()
    wait_for(lambda: press.signal() & VOID, 10, "the daemon to see the loss")
    plant.kill(plant.daemon)
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")
    assert hosts_verdict(plant) == "unknown"
    press.file.close()
    if asks:
        plant.on_host("status")
    with the_bug():
        wait_for(lambda: hosts_verdict(plant) == "good", 30, "end of the doubt")


@pytest.mark.parametrize("as_root", [
    True, pytest.param(False, marks=known_bug("restart-drops-a-lost-vm-from-the-metrics"))])
def test_a_vm_whose_region_was_deleted_keeps_its_series_through_a_restart(plant: Plant, press: Device,
                                                                          as_root: bool) -> None:
    def scrape() -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://{address}/metrics", timeout=20) as reply:
            return str(reply.read().decode())
        return ""

    hold(plant, 0, mapping(press.path))
    wait_for((plant.folder / "host/events/roll").exists, 20, "roll")
    press.path.unlink()
    wait_for(lambda: press.signal() & VOID, 10, "the daemon to see the loss")
    plant.kill(plant.daemon)
    address = plant.free_address()
    plant.start_daemon(address) if as_root else start_daemon_that_cannot_search(plant, address)
    plant.boot("steady")
    wait_for(lambda: 'guest="steady"' in scrape(), 20, "series")
    with the_bug():
        wait_for(lambda: 'guest="press"' in scrape(), 30 if as_root else 6, "series of the VM")


@known_bug("host-is-good-beside-a-vm-with-no-region")
def test_no_host_is_good_while_an_application_outlives_its_region(plant: Plant, press: Device) -> None:
    press.file.close()
    plant.on_host("provision", "press", "--remove")
    plant.boot("lathe")
    hold(plant, 0, mapping(plant.regions / "guest-lathe"))
    wait_for((plant.folder / "host/events/guest-lathe/watched").exists, 20, "record")
    plant.kill(plant.daemon)
    plant.kill(plant.agents["lathe"])
    (plant.regions / "guest-lathe").unlink()
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")
    deadline = time.monotonic() + 20  # The daemon takes some seconds to find a guest gone.
    while time.monotonic() < deadline:
        verdict = hosts_verdict(plant)
        with the_bug():
            assert verdict != "good"


@known_bug("host-is-good-beside-a-vm-with-no-region")
def test_nor_while_a_guest_is_left_in_the_last_folder_of_regions(plant: Plant, press: Device) -> None:
    wait_for((plant.folder / "host/timescale").exists, 20, "timescale on the disk")
    plant.kill(plant.daemon)
    plant.regions /= "other"
    plant.start_daemon()
    plant.boot("steady")
    for _ in range(20):  # A search that has seen every process ends the doubt.
        subprocess.run([PREFIX / "bin/cotime", "mark", "--all", "--regions", plant.regions], check=False)
        time.sleep(1)
        verdict = hosts_verdict(plant)
        with the_bug():
            assert verdict != "good"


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
