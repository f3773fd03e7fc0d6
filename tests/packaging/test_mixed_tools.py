"""The tool of one release, beside the daemon or the VM definitions of the other."""

import os
import re
import shutil
import subprocess

import pytest

from image import PACKAGE_NAMES
from libvirt_host import LibvirtHost, domain, open_regions, with_arguments
from prerequisites import require_root
from releases import RELEASES, needs_old_packages
from rig import LIBRARIES, PREFIX, cotime, daemon_command, extract_packages, run, wait_for

pytestmark = needs_old_packages

OWNER = {"user": 64001, "group": 64001, "extra_groups": [], "cwd": "/"}


def test_beside_the_old_daemon_the_folders_owner_removes_only_a_free_region(start, regions, shared):
    def remove():
        return subprocess.run([*provision, "--remove"], capture_output=True, text=True, **OWNER)

    require_root()
    os.chown(regions, OWNER["user"], OWNER["group"])
    provision = [shutil.copy(PREFIX / "bin/cotime", shared), "provision", "press", "--regions", regions]
    run(*provision, **OWNER)
    old = extract_packages(shared / "old", "cotime-host", packages=RELEASES["old"])
    daemon = start([old / "usr/bin/cotime-host", *daemon_command(regions, shared)[1:]], **OWNER)
    wait_for(lambda: "guest-press" in run("cat", f"/proc/{daemon.pid}/maps").stdout, 10, "service")
    with (regions / "guest-press").open("r+b"):  # As root's QEMU has it.
        assert remove().returncode == 2
    assert remove().returncode == 0


def test_the_old_release_starts_and_detaches_a_vm_that_this_one_attached(start, shared):
    host = LibvirtHost(start, shared, "one", packages=RELEASES["old"])
    (shared / "press.xml").write_text(domain("press"))
    cotime("attach", "--xml", shared / "press.xml")
    host.virsh("define", shared / "press.xml")
    for command in (None, "attach", "detach"):
        if command:
            host.cotime(command, "press")
        host.virsh("start", "press")
        assert open_regions(host, "press") == ([] if command == "detach" else ["press"])
        host.virsh("destroy", "press")


def detached_by_the_old_release(folder, extra, carrier="pmem"):
    old = extract_packages(folder / "old", *PACKAGE_NAMES, packages=RELEASES["old"])
    (file := folder / "press.xml").write_text(domain("press", extra=extra))
    cotime("attach", "--xml", file, "--carrier", carrier)
    run(old / "usr/bin/cotime", "detach", "--xml", file, env={"LD_LIBRARY_PATH": old / LIBRARIES})
    return file.read_text()


@pytest.mark.parametrize("carrier", ["pmem", "nvdimm", "ivshmem"])
@pytest.mark.parametrize("own", [[], ["-global", "a.b=1"]], ids=["alone", "beside_the_users"])
def test_the_old_release_detaches_without_a_trace(tmp_path, own, carrier):
    text = detached_by_the_old_release(tmp_path, with_arguments(*own) if own else "", carrier)
    assert re.findall("<qemu:arg value='(.*?)'", text) == own and "cotime" not in text


def test_the_old_release_detaches_and_leaves_the_users_own_room(tmp_path):
    text = detached_by_the_old_release(tmp_path, "<maxMemory slots='4'>8388608</maxMemory>")
    assert ">8388608<" in text
