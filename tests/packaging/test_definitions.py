"""After `attach` has exited 0, real libvirt starts the VM, and no ordinary command ends it."""

import re
import time

import pytest

from libvirt_host import HOOK, LibvirtHost, domain
from test_libvirt import open_regions, vms

CELL = "<cpu><numa><cell cpus='0' memory='128' unit='MiB'/></numa></cpu>"
ROOM = "<maxMemory slots='4' unit='GiB'>2</maxMemory>"
MEMORY_DEVICES = (
    "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>",
    "<memory model='virtio-mem'><target><size unit='MiB'>128</size><node>0</node><block unit='MiB'>2</block>"
    "<requested unit='MiB'>0</requested></target></memory>")
RNG = "<rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>"


@pytest.fixture
def host(start, shared):
    return LibvirtHost(start, shared, "one")


def on_machine(machine, **parts):
    return domain("press", **parts).replace("q35", machine)


def with_arguments(*arguments):
    elements = "".join(f"<qemu:arg value='{argument}'/>" for argument in arguments)
    return f"<qemu:commandline>{elements}</qemu:commandline>"


def edit(host, old, new):
    text, count = re.subn(old, new, host.virsh("dumpxml", "--inactive", "press"))
    assert count > 0
    host.run("virsh", "define", "/dev/stdin", input=text)


def test_a_definition_either_starts_or_is_refused_with_the_cause(host):
    file = host.shared / "press.xml"
    odd_cells = "<cell cpus='0' memory='500000'/><cell cpus='1' memory='500000'/>"
    own_user = "<seclabel type='static' model='dac' relabel='no'><label>+0:+0</label></seclabel>"
    for text, cause in [
        (domain("press", extra=f"<vcpu>2</vcpu><cpu><numa>{odd_cells}</numa></cpu>"), None),
        (domain("press").replace("<acpi/>", ""), None), (domain("press", extra=own_user), None),
        (on_machine("pc", extra=with_arguments("-device", "pci-testdev,addr=0x19", "-device",
                                               '{"driver":"pci-testdev","addr":"18.0"}')), None),
        (on_machine("pc", devices=RNG * 17), None), (on_machine("pc-i440fx-2.1"), None),
        (on_machine("q35", devices=RNG * 30), None), (on_machine("pc", devices=RNG * 24), "no free slot"),
        (on_machine("pc-i440fx-2.0"), "too old"), (on_machine("microvm"), "no PCI bus"),
        (on_machine("isapc"), "no PCI bus"),
        (domain("press", extra=with_arguments("-m", "1G")), "its memory"),
        (domain("press", extra="<seclabel type='none' model='dac'/>"), "whom QEMU runs as"),
    ]:
        file.write_text(text)
        said = host.run("cotime", "attach", "--xml", file, expect=2 if cause else 0).stderr
        if cause:
            assert cause in said and file.read_text() == text
            continue
        host.virsh("create", "--validate", file)
        assert open_regions(host, "press") == ["press"], text
        host.virsh("destroy", "press")


def test_an_attached_vm_is_resized_like_any_other(host):
    host.define("press", 128, extra="<vcpu>4</vcpu>")
    host.cotime("attach", "press")
    host.virsh("setmaxmem", "press", "1G", "--config")
    host.virsh("setvcpus", "press", "2", "--maximum", "--config")
    edit(host, r"<memory unit='KiB'>\d+", "<memory unit='MiB'>512")
    host.virsh("start", "press")
    assert f"base memory: {512 << 20}" in host.virsh("qemu-monitor-command", "--hmp", "press",
                                                     "info memory_size_summary")
    assert open_regions(host, "press") == ["press"] and vms(host)["press"]["hazard"] is None

    edit(host, r"<memory unit='KiB'>\d+", "<memory unit='GiB'>17")
    assert "press is at risk: its memory has outgrown" in host.run("cotime", "vms").stdout
    host.cotime("attach", "press")
    assert vms(host)["press"]["hazard"] is None


@pytest.mark.parametrize("room_came", ["before", "after"])
def test_plugging_memory_in_is_refused_and_the_vm_lives(host, room_came):
    host.define("press", 128, extra=CELL + (ROOM if room_came == "before" else ""),
                devices="<controller type='pci' index='1' model='pcie-root-port'/>")
    said = host.run("cotime", "attach", "press").stderr
    assert ("no memory can be plugged" in said) == (room_came == "before")
    if room_came == "after":
        edit(host, "<vcpu ", f"{ROOM}<vcpu ")
    host.virsh("start", "press")
    for device, cause in zip(MEMORY_DEVICES, ("slot", "aligned")):
        refusal = host.run("virsh", "attach-device", "press", "/dev/stdin", input=device, expect=1)
        assert cause in refusal.stderr
    host.restart_libvirtd()
    assert host.virsh("domstate", "press").strip() == "running"
    host.virsh("managedsave", "press")
    host.virsh("start", "press")
    assert "restored" in host.virsh("domstate", "--reason", "press")


def test_a_vm_that_0_4_0_attached_starts_and_is_named_if_memory_can_be_plugged_in(host):
    host.define("press", 128, extra=CELL + ROOM)
    host.cotime("attach", "press")
    edit(host, r"(?s)<qemu:arg value='-m'/>.*memaddr=1'/>| version=\"2\"", "")
    host.virsh("start", "press")
    assert open_regions(host, "press") == ["press"]
    host.cotime("attach", "press")
    assert "if memory is plugged into it" in vms(host)["press"]["hazard"]
    host.virsh("destroy", "press")
    assert vms(host)["press"]["hazard"] is None


def test_the_hook_is_quick_on_a_long_definition(host):
    host.define("press", extra=f"<description>{'x' * 400_000}</description>")
    host.cotime("attach", "press")
    began = time.monotonic()
    host.virsh("start", "press")
    assert time.monotonic() - began < 60, "time in the square of the length would be minutes"
    assert open_regions(host, "press") == ["press"]


def test_a_saved_vm_starts_after_the_packages_are_removed(host):
    names = ("press", "my-cotime-guest-1")
    for name in names:
        host.define(name)
    host.cotime("attach", "press")
    for name in names:
        host.virsh("start", name)
        host.virsh("managedsave", name)
    host.run("mount", "--bind", "/dev/null", "/usr/bin/cotime")  # The hook is a conffile, and stays.
    host.run("sh", "-c", f"test -x {HOOK} && ! command -v cotime")
    for name in names:
        host.virsh("start", name)
        assert "restored" in host.virsh("domstate", "--reason", name)


def test_a_vm_is_at_risk_if_another_device_has_the_slot_of_cotimes(host):
    host.define("press")
    host.cotime("attach", "press")
    edit(host, "<memballoon model='none'/>",
         "<memballoon model='virtio'><address type='pci' bus='0' slot='0x19'/></memballoon>")
    assert "slot 25" in host.virsh("start", "press", expect=1)
    assert "PCI slot" in vms(host)["press"]["hazard"]
    host.cotime("attach", "press")
    assert vms(host)["press"]["hazard"] is None
    host.virsh("start", "press")
