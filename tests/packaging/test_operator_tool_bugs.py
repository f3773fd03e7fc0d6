"""Known bugs of `qualify --vm` and `vms`, under real libvirt."""

import subprocess

from known_bug import known_bug, the_bug
from libvirt_host import LibvirtHost
from rig import wait_for
from test_definitions import edit
from test_libvirt import vms
from test_operator import boot_press


@known_bug("qualify-leaves-a-moved-vm-paused", race=True)
def test_a_vm_that_is_saved_in_the_pause_runs_again_or_the_tool_says_so(start, shared):
    host = LibvirtHost(start, shared, "one")
    host.start_daemon()
    boot_press(host, shared)
    tool = start([*host.enter, "cotime", "qualify", "--vm", "press", "--seconds", "3"], env=host.environment,
                 stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    wait_for(lambda: host.virsh("domstate", "press").strip() == "paused", 60, "pause")
    host.virsh("save", "press", shared / "saved")
    said = tool.communicate()[0]
    host.virsh("restore", shared / "saved")
    with the_bug():
        assert host.virsh("domstate", "press").strip() == "running" or "still be paused" in said


@known_bug("taken-slot-is-no-hazard")
def test_a_vm_is_at_risk_if_another_device_has_the_slot_of_cotimes(start, shared):
    host = LibvirtHost(start, shared, "one")
    host.define("press")
    host.cotime("attach", "press")
    edit(host, "<memballoon model='none'/>",
         "<memballoon model='virtio'><address type='pci' bus='0' slot='0x19'/></memballoon>")
    assert "slot 25" in host.virsh("start", "press", expect=1)
    with the_bug():
        assert vms(host)["press"]["hazard"]
