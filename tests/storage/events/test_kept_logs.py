"""The logs outlast a boot of the host and a restart, and a disk that hangs holds no command."""

import json
import signal
import subprocess
import time

import pytest
from ailing_disk import hung, own_mounts  # noqa: F401
from plant import Plant
from rig import PREFIX, wait_for
from test_audit import good_moment, text_of


def test_a_host_that_boots_keeps_the_logs_of_all_that_it_can_serve_and_of_256_that_left(plant):
    logs = plant.folder / "host/events"
    line = {"boot": 1, "number": 1, "cause": "guest_stopped", "began_utc_ns": 1, "length_ns": None}
    for number in range(4096 + 256 + 1):
        (logs / f"guest-{number}").mkdir(parents=True)
        if number > 0:  # The one with no date counts as the oldest.
            (logs / f"guest-{number}/events.jsonl").write_text(json.dumps(line))
    plant.start_daemon()
    wait_for(lambda: not (logs / "guest-0").exists(), 60, "tidying")
    assert len(list(logs.glob("guest-*"))) == 4096 + 256


@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL], ids=["stopped", "killed"])
def test_the_roll_has_no_gap_at_a_restart_of_the_daemon(plant, end):
    def unknown_guests(since):
        command = [PREFIX / "bin/cotime", "audit", "--state", plant.folder / "host", "--since", since]
        return json.loads(subprocess.run([*command, "--json"], capture_output=True).stdout)["unknown_guests"]

    def moment_on_the_roll():
        now = text_of(time.time_ns())
        return not unknown_guests(now) and now

    plant.start_daemon()
    plant.wait_for_logs()
    since = wait_for(moment_on_the_roll, 60, "roll")
    plant.daemon.send_signal(end)
    plant.daemon.wait()
    plant.start_daemon()
    wait_for(moment_on_the_roll, 60, "next daemon's roll")
    assert unknown_guests(since) == []


def test_a_guest_that_left_in_an_outage_changes_nothing_by_coming_back(plant: Plant) -> None:
    def is_good(moment: str) -> bool:
        command = [PREFIX / "bin/cotime", "audit", "--regions", plant.regions, "--since", moment]
        return subprocess.call([*command, "--until", moment], stdout=subprocess.DEVNULL) == 0

    plant.start_daemon()
    for name in "steady", "press":
        plant.boot(name)
    plant.wait_for_logs()
    good_moment(("press", "--state", plant.folder / "host"))
    for process in plant.daemon, plant.agents["press"]:
        plant.kill(process)
    for file in plant.folder.glob("press.clock*"):
        file.unlink()
    plant.on_host("provision", "press", "--remove")
    plant.start_daemon()
    wait_for(lambda: "guest_missing" in str(plant.hosts_log()), 20, "line")
    moment = wait_for(lambda: is_good(now := text_of(time.time_ns())) and now, 60, "good moment")
    time.sleep(3)  # The host's verdict is unknown around a guest's coming.
    plant.boot("press")
    good_moment(("press", "--state", plant.folder / "host"))
    assert is_good(moment)


def test_both_commands_end_behind_a_daemon_that_waits_for_the_same_disk(plant, own_mounts):  # noqa: F811
    with hung(plant.folder / "disk"):
        plant.start_daemon(state=plant.folder / "disk/host")
        plant.boot("press", state=plant.folder / "disk/press")
        wait_for((plant.regions / "events").is_symlink, 20, "link to the logs")
        commands = [plant.start(PREFIX / "bin/cotime", name, *place, "--since", "5s", text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE)
                    for name in ("audit", "events")
                    for place in (("--regions", plant.regions), ("--clock", plant.clock("press")))]
        for command in commands:
            assert "has not answered" in command.communicate(timeout=40)[1]
            assert command.returncode == 3
