"""The logs outlast a boot of the host, and a disk that hangs holds no command."""

import json
import subprocess

from ailing_disk import hung, own_mounts  # noqa: F401
from rig import PREFIX, wait_for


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
