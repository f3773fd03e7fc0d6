"""The ivshmem devices that `attach` gave a VM are unplugged, and the same elements plugged in again."""

import re

import pytest

from image import Image
from libvirt_host import HOOK, IS_ROOT, LibvirtHost, open_regions
from rig import wait_for
from vm import await_bound

pytestmark = pytest.mark.skipif(not IS_ROOT, reason="libvirt needs root to give QEMU a mount namespace")


def test_the_guest_gets_its_region_back_and_nobody_else_can_open_it(start, shared):
    def devices():
        return re.findall("(?s)<shmem.*?</shmem>", host.virsh("dumpxml", "press"))

    def each(command):
        for element in own:
            host.run("virsh", command, "press", "/dev/stdin", "--live", input=element)

    host = LibvirtHost(start, shared, "one", namespaces=["mount"])  # As libvirt has it by default.
    host.take_vms_for_kvm()
    host.start_daemon()
    host.define_linux("press", Image(shared / "image").pack(), None, "systemd.wants=cotime-guest.service")
    host.cotime("attach", "press", "--carrier", "ivshmem")
    guest = host.boot("press")
    await_bound(guest)
    own = devices()
    [alias] = host.root.glob("dev/shm/cotime-guest-*")
    for _ in range(2):
        each("detach-device")
        wait_for(lambda: not devices() and not open_regions(host, "press"), 60, "unplugging")
        assert "unplugged" in host.cotime("vms")["vms"][0]["trouble"]
        assert len(host.cotime("status")["guests"]) == 1
        host.run("cotime", "provision", "press", "--remove", expect=2)
        each("attach-device")
        assert open_regions(host, "press") == ["press"]
        await_bound(guest)
        assert list(host.cotime("mark", "--all")["markers"]) == ["press"]
        assert not any(alias.read_bytes()) and alias.stat().st_mode & 0o777 == 0o600
    assert host.cotime("vms")["vms"][0]["vouched"]
    host.virsh("destroy", "press")
    assert not alias.exists()

    host.virsh("start", "--paused", "press")
    host.run("rm", HOOK)  # As a purge does.
    host.virsh("destroy", "press")
    host.virsh("start", "--paused", "press")
