"""This release's tool beside a daemon of 0.6.0."""

import os
import shutil
import subprocess

from known_bug import known_bug, the_bug
from prerequisites import require_root
from rig import PREFIX, daemon_command, extract_packages, run, wait_for
from test_last_release import LAST, pytestmark  # noqa: F401

OWNER = {"user": 64001, "group": 64001, "extra_groups": [], "cwd": "/"}


@known_bug("remove-deletes-a-region-in-use")
def test_the_folders_owner_removes_a_region_that_is_not_in_use(start, regions, shared):
    def remove():
        return subprocess.run([*provision, "--remove"], capture_output=True, text=True, **OWNER)

    require_root()
    os.chown(regions, OWNER["user"], OWNER["group"])
    provision = [shutil.copy(PREFIX / "bin/cotime", shared), "provision", "press", "--regions", regions]
    run(*provision, **OWNER)
    program = extract_packages(shared / "last", "cotime-host", packages=LAST) / "usr/bin/cotime-host"
    daemon = start([program, *daemon_command(regions, shared)[1:]], **OWNER)
    wait_for(lambda: "guest-press" in run("cat", f"/proc/{daemon.pid}/maps").stdout, 10, "service")
    with (regions / "guest-press").open("r+b"):  # As root's QEMU has it.
        assert remove().returncode == 2
    removal = remove()
    assert removal.returncode == 0 or "cannot tell" in removal.stderr
    with the_bug():
        assert removal.returncode == 0
