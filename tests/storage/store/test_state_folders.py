"""State folders that are restored, shared, lost or hung."""

import contextlib
import ctypes
import os
import shutil
import signal
import sqlite3
import subprocess
import time
from pathlib import Path

from rig import PREFIX, cotime, wait_for

PR_CAPBSET_DROP = 24
CAP_DAC_OVERRIDE = 1


def obey_file_modes():
    """Root would not. For anyone else this fails, and is not needed."""
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, 0, 0, 0)


def attempt(plant, name, verb):
    command = [PREFIX / "bin/cotime", "calibration", verb, "--clock", plant.clock(name)]
    return subprocess.run(command, capture_output=True, check=False).returncode


def save(plant, name):
    wait_for(lambda: attempt(plant, name, "save") == 0, 60, "save")
    return plant.in_guest(name, "calibration", "show")["version"]


def show(plant, name):
    wait_for(lambda: attempt(plant, name, "show") == 0, 60, "record")
    return plant.in_guest(name, "calibration", "show")["version"]


def started_from(plant, name):
    """Unlike the version shown, it is not raised by a save of the new agent's."""
    save(plant, name)
    return plant.in_guest(name, "calibration", "show")["started_from"]


def test_a_backup_that_the_daemon_may_only_read_is_not_taken_for_damaged(plant):
    plant.start_daemon()
    plant.boot("press")
    save(plant, "press")
    plant.kill(plant.agents["press"])
    plant.kill(plant.daemon)
    store = plant.folder / "host/calibration.db"
    with contextlib.closing(sqlite3.connect(store)) as database:
        database.execute("VACUUM INTO ?", [str(plant.folder / "backup")])
    for file in store.parent.glob("calibration.db*"):
        file.unlink()
    shutil.copy(plant.folder / "backup", store)
    store.chmod(0o444)

    plant.start_daemon(preexec_fn=obey_file_modes)
    plant.boot("press")
    # Either outcome of a save shows that the daemon has read its disk.
    wait_for(lambda: attempt(plant, "press", "save") == 0
             or plant.on_host("status")["daemon"].get("shortfalls"), 60, "use of the store")
    assert not store.with_name("calibration.db.damaged").exists()


def test_a_record_that_is_shown_survives_the_loss_of_one_disk(plant):
    plant.start_daemon()
    plant.boot("press")
    save(plant, "press")
    plant.kill(plant.daemon)
    assert attempt(plant, "press", "save") == 3
    plant.agents["press"].terminate()  # It finishes its write.
    plant.agents["press"].wait()
    plant.start_agent("press")
    shown = show(plant, "press")

    plant.kill(plant.agents["press"])
    shutil.rmtree(plant.folder / "press")
    plant.start_agent("press")
    left = show(plant, "press")
    assert left >= shown


def test_a_guest_does_not_list_the_dropouts_of_one_with_the_same_state_folder(plant):
    def causes(name):
        return [event["cause"] for event in plant.in_guest(name, "events", "--last", 0)]

    plant.start_daemon()
    plant.boot("press")
    plant.start(PREFIX / "bin/cotime-guest", "--regions", plant.regions, "--name", "lathe",
                "--clock", plant.clock("lathe"), "--state", plant.folder / "press")
    plant.wait_until("lathe", "SYNCED")
    cotime("mark", "lathe", "--regions", plant.regions)
    wait_for(lambda: "marker" in causes("lathe"), 20, "event")
    assert "marker" not in causes("press")
    wait_for(lambda: len((plant.folder / "press/last-page").read_text().split()) == 2, 5, "note of both")


def test_a_write_that_hangs_is_a_shortfall(plant):
    """A FIFO that nobody reads stands in for a frozen disk, which would need root."""
    (plant.folder / "press").mkdir()
    os.mkfifo(plant.folder / "press/events.jsonl")
    plant.start_daemon()
    plant.boot("press")
    wait_for(lambda: "event_log" in plant.in_guest("press", "status").get("shortfalls", []), 15, "shortfall")


def test_a_backup_in_one_file_is_not_overlaid_by_the_log_beside_it(plant):
    def run_and_save(name, times):
        plant.start_daemon()
        plant.boot(name)
        version = max(save(plant, name) for _ in range(times))
        plant.kill(plant.agents[name])
        plant.kill(plant.daemon)
        return version

    saved = run_and_save("press", 5)
    store = plant.folder / "host/calibration.db"
    with contextlib.closing(sqlite3.connect(store)) as database:
        database.execute("VACUUM INTO ?", [str(plant.folder / "backup")])
    for file in store.parent.glob("calibration.db*"):
        file.unlink()
    shutil.rmtree(plant.folder / "press")
    shutil.rmtree(plant.regions)  # Its mailboxes hold the record too.
    run_and_save("lathe", 1)
    shutil.copy(plant.folder / "backup", store)

    plant.start_daemon()
    plant.boot("press")
    assert started_from(plant, "press") >= saved


def test_a_backup_that_arrives_slowly_is_merged(plant):
    plant.start_daemon()
    plant.boot("press")
    saved = max(save(plant, "press") for _ in range(5))
    plant.kill(plant.agents["press"])
    plant.kill(plant.daemon)
    store = plant.folder / "host/calibration.db"
    with contextlib.closing(sqlite3.connect(store)) as database:
        database.execute("VACUUM INTO ?", [str(plant.folder / "backup")])
    for folder in store.parent, plant.folder / "press", plant.regions:
        shutil.rmtree(folder)
    plant.start_daemon()
    plant.boot("lathe")
    save(plant, "lathe")

    with store.open("wb") as file:  # As a shell's `>` does, before the first byte comes.
        save(plant, "lathe")
        file.write((plant.folder / "backup").read_bytes())
    save(plant, "lathe")
    plant.boot("press")
    assert started_from(plant, "press") >= saved


def test_a_deposit_that_arrives_slowly_is_kept(plant):
    plant.start_daemon()
    plant.boot("press")
    save(plant, "press")
    deposit = plant.folder / "host/calibration.deposit-0123456789abcdef"
    with deposit.open("wb"):
        save(plant, "press")
        assert deposit.exists()


def test_a_deposit_that_arrives_last_is_taken_in(plant):
    plant.start_daemon()
    plant.boot("press")
    save(plant, "press")
    plant.kill(plant.agents["press"])
    time.sleep(8)  # It reads its files until their dates can be trusted.
    deposit = plant.folder / "host/calibration.deposit-0123456789abcdef"
    deposit.write_bytes(b"\0")
    time.sleep(3)
    assert not deposit.exists()


def test_a_guest_that_is_paused_in_a_save_holds_up_no_other(plant):
    def start_save(name):
        return plant.start(PREFIX / "bin/cotime", "calibration", "save", "--clock", plant.clock(name),
                           stdout=subprocess.DEVNULL)

    def has_its_turn():
        inodes = [file.stat().st_ino for file in (plant.folder / "press").glob("calibration.lock")]
        return any(f" {paused.pid} " in line and f":{inode} " in line and "->" not in line
                   for line in Path("/proc/locks").read_text().splitlines() for inode in inodes)

    plant.start_daemon()
    plant.boot("press")
    (plant.folder / "lathe").symlink_to("press")
    save(plant, "press")
    plant.boot("lathe")
    save(plant, "lathe")
    paused = plant.agents["press"]
    for trial in range(60):
        saving = start_save("press")
        time.sleep(0.002 * (trial % 20))
        paused.send_signal(signal.SIGSTOP)
        os.waitpid(paused.pid, os.WUNTRACED)
        if has_its_turn():
            break
        paused.send_signal(signal.SIGCONT)
        saving.wait()
    saving = start_save("lathe")
    wait_for(lambda: saving.poll() == 0, 10, "save")
