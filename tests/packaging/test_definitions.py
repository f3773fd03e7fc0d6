"""After `attach` has exited 0, real libvirt starts the VM, and no ordinary command ends it."""

import random
import re
import time

import pytest

from definitions import EARLIER
from known_bug import known_bug, the_bug
from libvirt_host import HOOK, IS_ROOT, LibvirtHost, domain, open_regions, vms, with_arguments

CELL = "<cpu><numa><cell cpus='0' memory='128' unit='MiB'/></numa></cpu>"
ROOM = "<maxMemory slots='4' unit='GiB'>2</maxMemory>"
MEMORY_DEVICES = (
    "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>",
    "<memory model='virtio-mem'><target><size unit='MiB'>128</size><node>0</node><block unit='MiB'>2</block>"
    "<requested unit='MiB'>0</requested></target></memory>")
ADDED_CONTROLLER = r"(?s) *<controller type='pci' index='[1-9].*?</controller>\n"
RNG = "<rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>"


@pytest.fixture
def host(start, shared):
    return LibvirtHost(start, shared, "one")


def on_machine(machine, **parts):
    return domain("press", **parts).replace("q35", machine)


def with_hole(gibibytes):
    """The emulator has 1,012 GiB of addresses."""
    hole = f"<pcihole64 unit='GiB'>{gibibytes}</pcihole64>"
    return f"<controller type='pci' model='pcie-root'>{hole}</controller>"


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
        *((domain("press", devices=with_hole(size)), None) for size in (64, 500, 1000, 1006)),
        (domain("press", devices=with_hole(1008)), "pcihole64"),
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


def test_a_vm_near_the_end_of_its_addresses_or_slots_starts_or_is_refused(host):
    def hole(gibibytes):
        return with_arguments("-global", f"q35-pcihost.pci-hole64-size={gibibytes}G")

    def narrow(memory):
        """Those 33 bits leave 2 GiB above a VM of 128 MiB, and nothing above one of 5 GiB."""
        return on_machine("pc", mebibytes=memory, extra=with_arguments("-cpu", "qemu64,phys-bits=33"))

    file = host.shared / "press.xml"
    (settings := host.shared / "settings").write_text('[device]\ndriver = "pci-testdev"\naddr = "0x19"\n')
    moved = ("<qemu:override><qemu:device alias='ua-rng'><qemu:frontend><qemu:property name='addr' "
             "type='string' value='0x19'/></qemu:frontend></qemu:device></qemu:override>")
    for text, cause in [
        (domain("press", extra=hole(1000)), None), (domain("press", extra=hole(1008)), "Address space limit"),
        (narrow(128), None), (narrow(5120), "Address space limit"),
        (on_machine("pc", extra=with_arguments("-device", '{"driver":"pci-testdev","addr":200}')), None),
        (on_machine("pc", extra=with_arguments("-device", "pci-testdev,id=a", "-set", "device.a.addr=19")),
         None),
        (on_machine("pc", extra=with_arguments("-net", "nic,model=virtio,addr=0x019")), None),
        (on_machine("pc", extra=moved, devices=RNG.replace("</rng>", "<alias name='ua-rng'/></rng>")), None),
        (on_machine("pc", extra=with_arguments("-readconfig", settings)), "cannot see"),
    ]:
        file.write_text(text)
        host.virsh("create", "--paused", file)
        host.virsh("destroy", "press")
        said = host.run("cotime", "attach", "--xml", file, expect=2 if cause else 0).stderr
        assert host.virsh("list", "--all", "--name").split() == [], "a trial is left"
        if cause:
            assert cause in said and file.read_text() == text
            continue
        host.virsh("create", "--paused", file)
        assert open_regions(host, "press") == ["press"], text
        host.virsh("destroy", "press")


def test_what_earlier_releases_attached_starts_and_may_be_attached_again_while_it_runs(host):
    vcpu = re.search("<vcpu[^>]*", domain("press"))[0]  # It keeps QEMU on the test's cores.
    for release, text in EARLIER.items():
        emulated = text.replace("'kvm'", "'qemu'").replace(" mode='host-passthrough'", "")
        emulated = re.sub("<(feature|timer) .*/>", "", emulated).replace("<vcpu", vcpu)
        identity = re.search("cotime-guest-([0-9a-f-]+)", text)[1]
        emulated = emulated.replace("<os>", f"<uuid>{identity}</uuid><os>")
        host.run("virsh", "define", "/dev/stdin", input=emulated)
        host.virsh("start", "--paused", "press")
        assert open_regions(host, "press") == ["press"] and vms(host)["press"]["hazard"] is None, release
        carrier = vms(host)["press"]["carrier"]
        assert not host.cotime("attach", "press", "--carrier", carrier)["restart_needed"], release
        assert open_regions(host, "press") == ["press"] and vms(host)["press"]["hazard"] is None, release
        host.virsh("destroy", "press")
        host.virsh("start", "--paused", "press")
        assert open_regions(host, "press") == ["press"], release
        host.virsh("destroy", "press")
        host.cotime("detach", "press")
        assert not re.search("cotime|maxmem|maxMemory|numa", host.virsh("dumpxml", "press")), release
        host.virsh("undefine", "press")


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


def start_as_0_4_0_attached_it(host):
    host.define("press", 128, extra=CELL + ROOM)
    host.cotime("attach", "press")
    edit(host, r"(?s)<qemu:arg value='-m'/>.*memaddr=1'/>| version=\"2\"", "")
    host.virsh("start", "press")


def test_a_vm_that_0_4_0_attached_starts_and_is_named_if_memory_can_be_plugged_in(host):
    start_as_0_4_0_attached_it(host)
    assert open_regions(host, "press") == ["press"]
    host.cotime("attach", "press")
    assert "if memory is plugged into it" in vms(host)["press"]["hazard"]
    host.virsh("destroy", "press")
    assert vms(host)["press"]["hazard"] is None


@known_bug("plugged-memory-ends-an-attached-vm")
def test_a_vm_that_0_4_0_attached_outlives_libvirtd_after_memory_was_plugged_in(host):
    start_as_0_4_0_attached_it(host)
    assert "if memory is plugged into it" in vms(host)["press"]["hazard"]
    host.run("virsh", "attach-device", "press", "/dev/stdin", input=MEMORY_DEVICES[0])
    assert host.virsh("domstate", "press").strip() == "running"
    host.restart_libvirtd()
    # This waits until libvirtd has taken the VM over.
    said = host.run("sh", "-c", "virsh suspend press 2>&1; true").stdout
    state = host.virsh("domstate", "press").strip()
    assert state == "paused" or (state == "shut off" and "domain is not running" in said), said

    if state == "shut off":
        host.cotime("attach", "press")
        host.virsh("start", "press")
        assert open_regions(host, "press") == ["press"] and vms(host)["press"]["hazard"] is None
    with the_bug():
        assert state == "paused"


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


def test_a_vm_is_at_risk_if_it_has_been_given_an_argument_for_its_memory(host):
    host.define("press")
    host.cotime("attach", "press")
    edit(host, "</qemu:commandline>", "<qemu:arg value='-m'/><qemu:arg value='32G'/></qemu:commandline>")
    host.virsh("start", "press", expect=1)
    assert "arranges its memory" in vms(host)["press"]["hazard"]


def test_a_vm_is_at_risk_if_its_hole_for_pci_has_grown_over_the_room(host):
    host.define("press", devices=with_hole(64))
    host.cotime("attach", "press")
    edit(host, r"<pcihole64 unit='KiB'>\d+", "<pcihole64 unit='GiB'>1000")
    host.virsh("start", "press", expect=1)
    assert "pcihole64" in vms(host)["press"]["hazard"]
    host.cotime("attach", "press")
    host.virsh("start", "press")


@pytest.mark.parametrize("seed", range(8))
def test_libvirt_keeps_a_drawn_definition_and_its_edit_through_attach_and_detach(host, seed):
    """A twin that is never attached gets the same edit."""
    def kept(name):
        return re.sub("<(name|uuid)>.*", "", host.virsh("dumpxml", name))

    draw = random.Random(seed)
    text = on_machine(draw.choice(["q35", "q35", "pc"]), mebibytes=128, devices=RNG * draw.randint(0, 3),
                      extra=draw.choice(["", CELL, CELL + ROOM]))
    old, new = draw.choice([("<on_crash>destroy", "<on_crash>restart"), ("<acpi/>", "<acpi/><apic/>"),
                            ("</vcpu>", "</vcpu><title>a</title>")])
    host.run("virsh", "define", "/dev/stdin", input=text.replace("press", "twin"))
    host.run("virsh", "define", "/dev/stdin", input=host.virsh("dumpxml", "twin").replace(old, new))
    host.run("virsh", "define", "/dev/stdin", input=text)
    host.cotime("attach", "press", "--carrier", ["ivshmem", "pmem"][seed % 2])
    edit(host, old, new)
    host.cotime("attach", "press", "--carrier", draw.choice(["ivshmem", "pmem"]))
    host.virsh("start", "press")
    assert open_regions(host, "press") == ["press"]
    host.virsh("destroy", "press")
    host.cotime("detach", "press")
    assert kept("press") == kept("twin")


def test_a_controller_that_came_for_cotime_stays_once_the_user_has_a_device_on_it(host):
    host.define("press")
    host.cotime("attach", "press", "--carrier", "ivshmem")
    edit(host, "</devices>", "<watchdog model='i6300esb'/></devices>")
    [place] = re.findall("(?s)<watchdog.*</watchdog>", host.virsh("dumpxml", "press"))
    host.cotime("detach", "press")
    assert place in host.virsh("dumpxml", "press")
    host.virsh("start", "press")


@known_bug("detach-leaves-controllers")
def test_detach_removes_the_controllers_that_came_with_0_4_0s_attach(host):
    def definition():
        return host.virsh("dumpxml", "press")

    host.define("press")
    before = definition()
    host.cotime("attach", "press", "--carrier", "ivshmem")
    assert len(re.findall(ADDED_CONTROLLER, definition())) > len(re.findall(ADDED_CONTROLLER, before))
    edit(host, r"<cotime:controller>\d+</cotime:controller>", "")  # That release made no such note.
    host.cotime("detach", "press")
    after = definition()
    assert re.sub(ADDED_CONTROLLER, "", after) == re.sub(ADDED_CONTROLLER, "", before), "only they may stay"
    host.virsh("start", "press")
    with the_bug():
        assert after == before


def test_a_saved_vm_is_said_to_resume_as_it_was(host):
    host.define("press")
    host.virsh("start", "press")
    for command, regions in (("attach", []), ("detach", ["press"])):
        host.virsh("managedsave", "press")
        assert host.cotime(command, "press")["restart_needed"]
        assert ("after it was saved" in host.run("cotime", "vms").stdout) == (command == "attach")
        assert "press" in vms(host)
        host.virsh("start", "press")
        assert "restored" in host.virsh("domstate", "--reason", "press")
        assert open_regions(host, "press") == regions
        host.virsh("destroy", "press")
        host.virsh("start", "press")


def test_a_vm_whose_hole_for_pci_is_switched_off_can_be_attached(host):
    host.define("press", devices=with_hole(0))
    host.cotime("attach", "press")
    host.virsh("start", "press")
    assert open_regions(host, "press") == ["press"]


def test_a_vm_that_qemu_has_moved_above_a_tebibyte_starts_or_is_refused(host):
    host.define("press", extra="<cpu><maxphysaddr mode='emulate' bits='42'/></cpu>", devices=with_hole(3066))
    host.virsh("start", "press")
    host.virsh("destroy", "press")
    host.run("sh", "-c", "cotime attach press || true")
    host.virsh("start", "press")


@pytest.mark.skipif(not IS_ROOT, reason="only root has other users")
@pytest.mark.parametrize("carrier", ["pmem", "nvdimm", "ivshmem"])
def test_a_vm_starts_on_a_host_that_confines_none_by_default(host, carrier):
    with (host.root / "etc/libvirt/qemu.conf").open("a") as settings:
        settings.write("security_default_confined = 0\n")
    host.restart_libvirtd()
    host.define("press")
    host.cotime("attach", "press", "--carrier", carrier)
    host.virsh("start", "press")
    assert open_regions(host, "press") == ["press"]


@pytest.mark.parametrize("own", [["-machine", "acpi=off"], ["-no-acpi"]])
def test_a_vm_whose_own_arguments_turn_acpi_off_is_refused_an_nvdimm(host, own):
    host.define("press", extra=with_arguments(*own))
    assert "ACPI" in host.run("cotime", "attach", "press", "--carrier", "nvdimm", expect=2).stderr
    host.virsh("start", "press")
