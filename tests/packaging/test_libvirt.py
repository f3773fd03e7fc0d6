"""A day in the life of a libvirt host, with VMs that have no operating system."""

import re
import threading

import pytest

from libvirt_host import DAEMON_UID, IS_ROOT, LibvirtHost, domain, guests, open_regions, vms
from rig import wait_for

CARRIERS = pytest.mark.parametrize("carrier", ["pmem", "ivshmem"])


@pytest.fixture
def host(start, shared):
    host = LibvirtHost(start, shared, "one")
    host.start_daemon()
    host.define("press")
    return host


def clone(host, original, name):
    """As virt-clone does: another name and UUID, and the same devices."""
    xml = re.sub("<uuid>.*</uuid>", "", host.virsh("dumpxml", "--inactive", original))
    host.run("virsh", "define", "/dev/stdin", input=xml.replace(f"<name>{original}<", f"<name>{name}<"))


@CARRIERS
def test_a_region_lasts_as_long_as_its_launch_and_detach_leaves_no_trace(host, carrier):
    def definition():  # libvirt keeps the PCI controllers that it adds for a device.
        added = r"(?s) *<controller type='pci' index='[1-9].*?</controller>\n"
        return re.sub(added, "", host.virsh("dumpxml", "press"))

    before = definition()
    assert not host.cotime("attach", "press", "--carrier", carrier)["restart_needed"]
    once = definition()
    host.cotime("attach", "press", "--carrier", carrier)
    assert definition() == once
    assert guests(host) == [] and not vms(host)["press"]["running"]
    assert [(row["name"], row["status"]) for row in host.cotime("status")["guests"]] == [("press", "off")]
    host.cotime("doctor")

    host.virsh("start", "press")
    assert open_regions(host, "press") == ["press"]
    assert not list(host.root.glob("dev/shm/cotime-guest-*")), "no other QEMU can open it now"
    assert not vms(host)["press"]["vouched"] and "emulated" in vms(host)["press"]["trouble"]
    assert "in use" in host.run("cotime", "provision", "press", "--remove", expect=2).stderr
    assert host.run("stat", "-c", "%u", "/dev/shm/cotime/guest-press").stdout == "0\n"
    host.run("setpriv", f"--reuid={DAEMON_UID}", f"--regid={DAEMON_UID}", "--clear-groups",
             "sh", "-c", ": <>/dev/shm/cotime/guest-press")

    assert host.cotime("detach", "press")["restart_needed"]
    host.virsh("destroy", "press")
    assert guests(host) == [] and vms(host) == {}
    assert definition() == before


@CARRIERS
def test_clones_that_start_at_once_each_get_their_own_region(host, carrier):
    host.cotime("attach", "press", "--carrier", carrier)
    names = ["press", "press-1", "press-2", "press-3"]
    for name in names[1:]:
        clone(host, "press", name)
    starts = [threading.Thread(target=host.virsh, args=("start", name)) for name in names]
    for thread in starts:
        thread.start()
    for thread in starts:
        thread.join()
    assert [open_regions(host, name) for name in names] == [[name] for name in names]
    host.virsh("destroy", "press-1")
    assert guests(host) == ["press", "press-2", "press-3"]


def test_a_transient_vm_is_attached_in_its_file_and_all_attaches_the_others(host):
    file = host.shared / "mill.xml"
    file.write_text(domain("mill"))
    host.virsh("create", file)
    assert "--xml" in host.run("cotime", "attach", "mill", expect=2).stderr
    host.virsh("destroy", "mill")
    host.cotime("attach", "--xml", file)
    host.virsh("create", file)
    assert open_regions(host, "mill") == ["mill"]
    assert [row["name"] for row in host.cotime("attach", "--all")["vms"]] == ["press"]
    assert list(vms(host)) == ["mill", "press"]
    host.virsh("destroy", "mill")
    assert guests(host) == []


def test_a_start_that_fails_leaves_nothing_in_a_clones_way(host):
    host.cotime("attach", "press")
    clone(host, "press", "copy")
    host.run("touch", "/run/disk")
    host.virsh("attach-disk", "press", "/run/disk", "vda", "--config")
    host.run("rm", "/run/disk")
    host.virsh("start", "press", expect=1)
    host.virsh("start", "copy")
    assert guests(host) == open_regions(host, "copy") == ["copy"]


def test_a_region_follows_a_rename_and_ends_with_an_undefined_vm(host):
    assert "no VM named" in host.run("cotime", "attach", "pres", expect=2).stderr
    host.cotime("attach", "press")
    host.virsh("domrename", "press", "die Presse")
    host.virsh("start", "die Presse")
    row = vms(host)["die Presse"]
    assert open_regions(host, "die Presse") == [row["guest"]] == [f"die_Presse-{row['uuid'][:8]}"]
    host.virsh("undefine", "die Presse")
    host.virsh("destroy", "die Presse")
    assert guests(host) == [] and vms(host) == {}


def test_a_vm_that_was_attached_while_it_ran_is_told_to_restart(host):
    host.virsh("start", "press")
    assert host.cotime("attach", "press")["restart_needed"]
    assert "Shut it down" in vms(host)["press"]["trouble"]


def test_devices_that_were_added_by_hand_still_work(host):
    devices = host.cotime("provision", "lathe")["libvirt"]
    host.define("lathe", devices=devices)
    clone(host, "lathe", "copy")
    for name in ("lathe", "copy"):
        host.virsh("start", name)
    assert host.run("cotime", "mark", "lathe").stderr == "", "the clone's region is no earlier one of lathe's"
    assert [open_regions(host, name) for name in ("lathe", "copy")] == [["lathe"], ["copy"]]


@pytest.mark.skipif(not IS_ROOT, reason="only root has other users")
@CARRIERS
def test_each_qemu_may_have_a_user_of_its_own(host, carrier):
    for user in (64100, 64101):
        host.define(f"vm{user}",
                    extra=f"<seclabel type='static' model='dac'><label>+{user}:+{user}</label></seclabel>")
        host.cotime("attach", f"vm{user}", "--carrier", carrier)
        host.virsh("start", f"vm{user}")
        assert open_regions(host, f"vm{user}") == [f"vm{user}"]


@CARRIERS
@pytest.mark.parametrize("command", ["cotime mark press", "cotime mark --all",
                                     "cotime-host --sleep-hook pre"])
def test_a_running_vms_deleted_region_is_reached_with_no_daemon(host, carrier, command):
    host.cotime("attach", "press", "--carrier", carrier)
    host.virsh("start", "press")
    host.stop_daemon()
    host.run("rm", "/dev/shm/cotime/guest-press")
    assert "which is now void" in host.run(*command.split()).stderr


def test_the_daemon_can_use_a_folder_that_the_hook_has_made(host):
    host.stop_daemon()
    host.run("rm", "-r", "/dev/shm/cotime")
    host.cotime("attach", "press")
    host.virsh("start", "press")
    assert host.run("stat", "-c", "%u", "/dev/shm/cotime").stdout == f"{DAEMON_UID}\n"


def test_vms_notices_a_device_that_was_plugged_in_again(host):
    host.cotime("attach", "press", "--carrier", "ivshmem")
    host.virsh("start", "press")
    [name] = re.findall("<shmem name='(cotime-guest-[^']*)", host.virsh("dumpxml", "press"))
    assert "blank" not in vms(host)["press"]["trouble"]
    # A VM with no system lets go of no device, so a stand-in plays the QEMU that has opened a new file.
    region = "/dev/shm/cotime/guest-press"
    [record] = host.root.glob("run/cotime-vms/*.json")
    host.run("sh", "-c", f"cp {region} {region}.new && mv {region}.new {region}")
    inode = int(host.run("stat", "-c", "%i", region).stdout)
    record.write_text(re.sub(r'"inode":\d+', f'"inode":{inode}', record.read_text()))
    assert "is blank" in host.run("sh", "-c", f"cotime vms 3>/dev/shm/{name}").stdout


@CARRIERS
def test_a_cold_start_is_never_refused(host, carrier):
    host.cotime("attach", "press", "--carrier", carrier)
    host.fill_shared_memory()
    host.virsh("start", "press")
    row = vms(host)["press"]
    assert row["guest"] is None and "No space left" in row["trouble"]
    assert "No space left" in host.run("cotime", "doctor", expect=1).stdout
    host.virsh("destroy", "press")
    assert not list(host.root.glob("var/lib/cotime-vms/*"))

    (host.root / "dev/shm/filler").unlink()
    host.run("mount", "--bind", "/bin/false", "/usr/bin/cotime")
    host.virsh("start", "press")
    assert guests(host) == []


def test_a_restore_that_cannot_be_marked_is_refused_and_the_saved_state_is_kept(host, shared):
    host.cotime("attach", "press")
    host.virsh("start", "press")
    host.virsh("save", "press", shared / "saved")
    host.virsh("start", "press")
    host.virsh("managedsave", "press")
    definition = host.virsh("dumpxml", "press")

    host.fill_shared_memory()
    assert "No space left" in host.virsh("start", "press", expect=1)
    (host.root / "dev/shm/filler").unlink()
    host.run("mount", "--bind", "/bin/false", "/usr/bin/cotime")
    assert "Hook script execution failed" in host.virsh("start", "press", expect=1)
    host.run("umount", "/usr/bin/cotime")

    assert host.virsh("dumpxml", "press") == definition
    host.virsh("start", "press")
    assert "restored" in host.virsh("domstate", "--reason", "press")
    assert open_regions(host, "press") == ["press"]

    host.virsh("destroy", "press")
    host.fill_shared_memory()
    assert "No space left" in host.virsh("restore", shared / "saved", expect=1)
    host.virsh("start", "press")


def test_a_migration_that_cannot_be_marked_is_refused_and_the_vm_runs_on(host, start, shared):
    away = LibvirtHost(start, shared, "two")
    away.fill_shared_memory()
    host.cotime("attach", "press")
    host.virsh("start", "press")
    assert "No space left" in host.virsh("migrate", "--live", "press", away.uri, f"unix://{shared}/migration",
                                         expect=1)
    assert host.virsh("domstate", "press").strip() == "running" and open_regions(host, "press") == ["press"]


@pytest.mark.parametrize("mebibytes, extra", [
    (4097, "<vcpu current='2'>4</vcpu><currentMemory unit='MiB'>2000</currentMemory>"),
    (65, "<vcpu>4</vcpu><cpu><topology sockets='1' cores='2' threads='2'/></cpu>"),
    (128, "<vcpu>2</vcpu><cpu><numa><cell cpus='0' memory='65536'/>"
          "<cell cpus='1' memory='65536'/></numa></cpu>"),
], ids=["balloon", "topology", "numa"])
def test_there_is_room_for_pmem_in_a_vm_of_any_shape(host, mebibytes, extra):
    host.define("lathe", mebibytes, extra=extra)
    before = host.virsh("dumpxml", "lathe")
    host.cotime("attach", "lathe")
    host.virsh("start", "lathe")
    assert open_regions(host, "lathe") == ["lathe"]
    host.virsh("destroy", "lathe")
    host.cotime("detach", "lathe")
    assert host.virsh("dumpxml", "lathe") == before


def test_a_clone_that_was_launched_unplugged_cannot_plug_in_its_originals_region(host, shared):
    host.run("virsh", "define", "/dev/stdin", input=domain("lathe").replace("q35", "pc"))
    host.cotime("attach", "lathe", "--carrier", "ivshmem")
    clone(host, "lathe", "copy")
    [device] = re.findall("<shmem name='cotime-guest-.*?</shmem>", host.virsh("dumpxml", "copy"), re.S)
    (shared / "device.xml").write_text(device)
    # A VM with no system lets go of no device. This launch is like the restore of one that has.
    host.virsh("detach-device", "copy", shared / "device.xml", "--config")
    host.virsh("start", "copy")
    host.virsh("start", "lathe")
    host.virsh("attach-device", "copy", shared / "device.xml", "--live")
    assert open_regions(host, "lathe") == ["lathe"]
    assert "lathe" not in open_regions(host, "copy")


def test_a_vm_keeps_its_region_while_its_device_is_unplugged(host):
    host.cotime("attach", "press")
    host.run("virsh", "define", "/dev/stdin", input=domain("lathe").replace("q35", "pc"))
    host.cotime("attach", "lathe", "--carrier", "ivshmem")
    host.virsh("start", "lathe")
    host.virsh("detach-device-alias", "lathe", "shmem1", "--live")
    host.virsh("reset", "lathe")  # A VM with no system lets go of a device only then.
    wait_for(lambda: "cotime-guest-" not in host.virsh("dumpxml", "lathe"), 30, "unplugging")
    host.restart_libvirtd()
    assert guests(host) == ["lathe"]
    host.virsh("start", "press")
    assert guests(host) == ["lathe", "press"]
