"""Neither the umask nor the standard descriptors that a program is started with decide what it does."""

import os
import stat
import subprocess

import pytest
from rig import PREFIX, wait_for


def close_standard_descriptors():
    os.closerange(0, 3)


def test_closed_standard_descriptors_become_no_file_of_the_programs(plant):
    plant.start_daemon(preexec_fn=close_standard_descriptors)
    plant.boot("press", "--rescue-priority", 0, preexec_fn=close_standard_descriptors)
    for process in plant.processes:
        assert {os.readlink(f"/proc/{process.pid}/fd/{number}") for number in range(3)} == {"/dev/null"}


@pytest.mark.parametrize("umask", [0o000, 0o077])
def test_modes_do_not_depend_on_the_umask(plant, umask):
    plant.regions.rmdir()
    plant.clock = lambda name: plant.folder / "run/clock"
    plant.start_daemon(umask=umask)
    plant.boot("press", umask=umask)
    wait_for((plant.folder / "host").exists, 10, "the daemon's state folder")
    for folder in plant.regions, plant.folder / "run":
        assert stat.S_IMODE(folder.stat().st_mode) == 0o755
    for process in plant.processes:
        plant.kill(process)
    made = [path for path in plant.folder.rglob("*") if path.is_file() or path.is_dir()]
    assert [path for path in made if path.stat().st_mode & 0o022] == []


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
def test_output_that_cannot_be_written_is_a_failure(plant, redirection):
    plant.start_daemon()
    plant.boot("press")
    for command in (["now"], ["now", "--json"], ["calibration", "save"], ["doctor"], ["events", "--json"]):
        result = subprocess.run(["sh", "-c", f'"$@" {redirection}', "sh", PREFIX / "bin/cotime", *command,
                                 "--clock", plant.clock("press")], capture_output=True, text=True,
                                check=False)
        assert result.returncode == 3 and "cannot" in result.stderr, (command, result)
