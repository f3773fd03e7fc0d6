"""A whole host, emulated: Debian's systemd, libvirt and AppArmor, with cotime's packages."""

import json

import pytest

from image import Image
from libvirt_host import DOMAIN, LIBVIRT
from rig import PACKAGES, run, unpack, wait_for
from vm import Vm

APPLICATION = "[Unit]\nAfter=cotime-guest.service\n[Service]\nExecStart=/bin/sleep 1000\n"


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    """Its daemon is set to a CPU that it lacks, and it has no devices for its agent."""
    image = Image(tmp_path_factory.mktemp("image"))
    image.merge(unpack(*LIBVIRT))
    image.copy("usr/share/libvirt", "usr/share/apparmor-features", source=unpack(*LIBVIRT))
    image.copy("usr/bin/qemu-system-x86_64", "usr/lib/x86_64-linux-gnu/qemu/accel-tcg-x86_64.so",
               "usr/share/seabios", "usr/share/qemu/kvmvapic.bin")
    [package] = PACKAGES.glob("cotime-host_*.deb")
    run("dpkg-deb", "--control", package, image.root / "control")
    image.write("etc/cotime/host.toml", "cpu = 7\n")
    image.write("etc/apparmor.d/local/abstractions/libvirt-qemu", "/srv/images/** r,")
    for profile in ("usr.sbin.libvirtd", "usr.lib.libvirt.virt-aa-helper"):
        image.write(f"etc/apparmor.d/local/{profile}", "")
    # libvirt compiles a VM's profile several times at each launch. This takes a fifth of the time.
    with (image.root / "etc/apparmor/parser.conf").open("a") as settings:
        settings.write("Optimize=no-expr-simplify\n")
    image.write("etc/press.xml", DOMAIN.format(name="press", mebibytes=32, boot="", extra="", devices=""))
    image.write("etc/systemd/system/application.service", APPLICATION)
    image.enable("cotime-host", "cotime-guest", "libvirtd", "application")
    return image.pack()


@pytest.fixture
def host(image, start, tmp_path):
    host = Vm(start, image, tmp_path, memory="1536M")
    wait_for(lambda: host.attempt("sleep 1; systemctl is-active multi-user.target")[1] == 0, 600, "boot")
    return host


def attach_under_apparmor(host):
    host.sh("systemctl stop cotime-guest; : >/etc/cotime/host.toml")
    host.sh("until systemctl -q is-active cotime-host; do sleep 1; done")
    host.sh("apparmor_parser -r /etc/apparmor.d/usr.*libvirt* && systemctl restart libvirtd")
    host.sh("virsh -c qemu:///system define /etc/press.xml && cotime attach press")


def test_no_refusal_holds_up_the_boot_and_a_confined_vm_starts_and_is_marked(host):
    assert host.sh("systemctl is-active libvirtd application").split() == ["active", "active"]
    assert "CPU" in host.sh("journalctl -u cotime-host")
    assert "cotime attach" in host.sh("journalctl -u cotime-guest")

    attach_under_apparmor(host)
    host.sh("virsh start press 2>&1 | grep 'Permission denied'")  # The package's rule is not in force yet.
    host.sh("/control/postinst configure")

    for launch in ("virsh start press", "virsh managedsave press && virsh start press"):
        host.sh(launch)
        qemu = host.sh("cat /run/libvirt/qemu/press.pid")
        assert host.sh(f"cat /proc/{qemu}/attr/current").endswith("(enforce)"), launch
        assert json.loads(host.sh("cotime vms --json"))["vms"][0]["guest"] == "press"
        marks = json.loads(host.sh("cotime mark press --json"))["markers"]
        assert marks == {"press": 2}, "the hook's was the first"
    assert "VM press is not vouched for: it is emulated" in host.sh("journalctl -t cotime")


def test_a_confined_vm_that_nobody_has_detached_is_restored_and_starts_after_a_purge(host):
    attach_under_apparmor(host)
    host.sh("/control/postinst configure; virsh start press")
    host.sh("virsh managedsave press && rm /usr/bin/cotime /etc/libvirt/hooks/qemu.d/cotime "
            "/etc/apparmor.d/abstractions/libvirt-qemu.d/cotime && /control/postrm purge")
    host.sh("virsh start press && virsh destroy press && virsh start press")
    assert host.sh("cat /proc/$(cat /run/libvirt/qemu/press.pid)/attr/current").endswith("(enforce)")
