"""A Debian 13 system in which apt has installed the packages, and its disk for an emulated VM.

Run as a program, this makes both. The tests that boot the disk leave it unchanged.
"""

import os
import shutil
import sys
from pathlib import Path

from image import FILES, kernel_of
from rig import LIBRARIES, PACKAGES, PREFIX, SOURCE, WITNESS, run
from vm import Vm

DEBIAN_ROOT = SOURCE / "scripts/debian-root"
FOLDER = PREFIX / "debian13"
ROOT, INITRD, DISK = FOLDER / "root", FOLDER / "initrd", FOLDER / "disk"
SYSTEM = ("systemd-sysv", "udev", "kmod", "linux-image-cloud-amd64", "chrony",
          "podman", "crun", "uidmap", "dbus")


def in_root(*command, options=()):
    return [DEBIAN_ROOT, "run", ROOT, *options, "--", *command]


def boot(start, folder, *qemu_arguments):
    vm = Vm(start, INITRD, folder, *qemu_arguments, "-drive", f"file={DISK},format=raw,if=virtio,snapshot=on",
            memory="1G", kernel_arguments="rdinit=/init root=/dev/vda rw fsck.mode=skip")
    assert vm.sh("cat /etc/debian_version").startswith("13.")
    vm.attempt("udevadm settle; systemctl is-system-running --wait")  # The boot would slow the test's steps.
    return vm


def install():
    packages = [file for file in PACKAGES.glob("debian13/*.deb") if "dbgsym" not in file.name]
    assert packages, "run scripts/package --debian13"
    run(DEBIAN_ROOT, "make", ROOT, "trixie", *SYSTEM, *packages)


def add_what_tests_need():
    run(*in_root("useradd", "--create-home", "plc", options=("--bind", ROOT, "/", "--dev", "/dev")))
    for name in ("etc/obey", "etc/systemd/system/test.service"):
        (ROOT / name).write_text(FILES[name])
    (ROOT / "etc/systemd/system/multi-user.target.wants/test.service").symlink_to("../test.service")
    (ROOT / "etc/containers/containers.conf").write_text('[containers]\nnetns = "none"\n')  # The VM has none.
    shutil.copy(WITNESS, ROOT / "usr/bin")
    for file in Path("/", LIBRARIES).glob("libfmt.so.*"):  # The witness was built on this machine.
        if not (ROOT / LIBRARIES / file.name).exists():
            shutil.copy(file, ROOT / LIBRARIES)
    # A container's image, which has nothing but the static command.
    run("tar", "-xzf", *PACKAGES.glob("cotime-static-*.tar.gz"), "-C", FOLDER, "bin/cotime")
    run("tar", "-C", FOLDER, "-cf", ROOT / "controller.tar", "bin/cotime")


def make_disk():
    shutil.copy(*ROOT.glob("boot/initrd.img-*"), INITRD)
    shutil.copy(*ROOT.glob("boot/vmlinuz-*"), kernel_of(INITRD))
    run("/sbin/mke2fs", "-q", "-t", "ext4", "-d", ROOT, DISK, "2G")


if __name__ == "__main__":
    if os.geteuid() != 0:
        print("skipped: needs root", file=sys.stderr)
        sys.exit(77)
    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir()
    install()
    add_what_tests_need()
    make_disk()
