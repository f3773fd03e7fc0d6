"""Root file systems for emulated VMs: Debian's systemd and udev, busybox, and cotime's packages."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from rig import LIBRARIES, PACKAGES, WITNESS, extract_packages, run, unpack

PACKAGE_NAMES = ("cotime-host", "cotime-guest", "cotime-tools", "libcotime0")
STOCK_KERNEL = "linux-image-cloud-amd64"
REAL_TIME_KERNEL = "linux-image-rt-amd64"
MODULES = ("drivers/virtio", "drivers/nvdimm", "drivers/dax", "drivers/block/virtio_blk.ko",
           "drivers/acpi/nfit",
           "arch/x86/kernel/msr.ko", "fs/ext4", "fs/fuse", "fs/overlayfs", "fs/jbd2",
           "fs/mbcache.ko", "lib/crc16.ko",
           "crypto/crc32c_generic.ko")
FILES = {
    "etc/passwd": "root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n"
                  "libvirt-qemu:x:64055:64055::/:/bin/false\nplc:x:1000:65534::/:/bin/sh\n",
    "etc/group": "root:x:0:\nnogroup:x:65534:\nlibvirt-qemu:x:64055:\nlibvirt:x:64056:\n",
    "etc/machine-id": "0123456789abcdef0123456789abcdef\n",
    "etc/os-release": "ID=debian\n",
    "etc/systemd/system/test.service":
        "[Service]\nExecStart=/bin/sh /etc/obey\nStandardInput=tty\nTTYPath=/dev/ttyS1\n"
        "Environment=SYSTEMD_PAGER= SYSTEMD_COLORS=0\n",
    "etc/obey": 'stty -echo -onlcr; while echo END $?; read -r line; do (eval "$line") </dev/null; done',
}


def kernel_of(image):
    return image.with_name("kernel")


class Image:
    def __init__(self, folder, packages=PACKAGE_NAMES, kernel=STOCK_KERNEL, release=PACKAGES):
        self.folder = folder
        self.root = folder / "root"
        for name in ("bin", "sbin", "lib", "lib64"):
            (self.root / "usr" / name).mkdir(parents=True)
            (self.root / name).symlink_to(f"usr/{name}")
        for name in ("dev", "proc", "run", "sys", "tmp", "var/tmp", LIBRARIES):
            (self.root / name).mkdir(parents=True)
        self.merge(unpack("systemd"), unpack("udev", "kmod"), unpack("busybox-static"))
        self.add_kernel(kernel)
        if packages:
            self.merge(extract_packages(folder / "packages", *packages, packages=release))
        self.copy("usr/bin/flock")  # For mount-region. Busybox has its other tools.
        if "cotime-guest" in packages:
            self.copy("usr/share/cotime/region.img", source=folder / "packages")
        shutil.copy(WITNESS, self.root / "usr/bin")
        for name, text in FILES.items():
            self.write(name, text)
        if packages:
            self.write("etc/group", FILES["etc/group"] + "cotime:x:900:plc\n")
        # Nobody logs in.
        shutil.rmtree(self.root / "usr/lib/systemd/system/multi-user.target.wants")
        self.enable("test")

    def merge(self, *trees):
        for tree in trees:
            run("sh", "-c",
                'tar -C "$0" --exclude=./usr/share -c . | tar -C "$1" --keep-directory-symlink -x',
                tree, self.root)

    def copy(self, *paths, source=Path("/")):
        """Files or folders, to the same place in the image."""
        for path in paths:
            (self.root / path).parent.mkdir(parents=True, exist_ok=True)
            run("cp", "-RLT", source / path, self.root / path)

    def write(self, name, text):
        (self.root / name).parent.mkdir(parents=True, exist_ok=True)
        (self.root / name).write_text(text)

    def enable(self, *units):
        wants = self.root / "etc/systemd/system/multi-user.target.wants"
        wants.mkdir(exist_ok=True)
        for unit in units:
            folder = "etc" if (self.root / f"etc/systemd/system/{unit}.service").exists() else "lib"
            (wants / f"{unit}.service").symlink_to(f"/{folder}/systemd/system/{unit}.service")

    def declare_pauses_marked(self):
        """Nobody vouches for an emulated TSC, so the test promises to mark each `stop`."""
        self.write("etc/cotime/guest.toml", "pauses_are_marked = true\n")

    def add_kernel(self, package):
        tree = unpack(package)
        shutil.copy(*tree.glob("boot/vmlinuz-*"), kernel_of(self.folder / "image"))
        [modules] = (folder.relative_to(tree) for folder in tree.glob("lib/modules/*"))
        wanted = (modules / "kernel" / name for name in MODULES)
        self.copy(*(module for module in wanted if (tree / module).exists()),  # The others are built in.
                  *(file.relative_to(tree) for file in (tree / modules).glob("modules.*")), source=tree)
        tools = unpack("udev", "kmod")
        run("depmod", "-b", self.root, modules.name, executable=tools / "bin/kmod",
            env={"LD_LIBRARY_PATH": f"{tools}/{LIBRARIES}"})

    def add_libraries(self):
        """Copies from this machine whatever the programs link to and the image lacks."""
        files = [file for file in (self.root / "usr").rglob("*") if file.is_file() and not file.is_symlink()
                 and (os.access(file, os.X_OK) or ".so" in file.name)]
        own = f"{self.root}/{LIBRARIES}"
        search = {"LD_LIBRARY_PATH": f"{own}:{own}/systemd", "PATH": os.defpath}
        listing = subprocess.run(["ldd", *files], env=search, capture_output=True, text=True).stdout
        for library in map(Path, set(re.findall(r"(/\S+) \(0x", listing))):
            target = self.root / ("usr/lib64" if "ld-linux" in library.name else LIBRARIES) / library.name
            if not library.is_relative_to(self.root) and not target.exists():
                shutil.copy(library, target)

    def pack(self):
        self.add_libraries()
        for applet in run(self.root / "bin/busybox", "--list").stdout.split():
            if not any(os.path.lexists(self.root / folder / applet) for folder in ("bin", "sbin")):
                (self.root / "bin" / applet).symlink_to("busybox")
        run("chmod", "-R", "a+rX", self.root)
        run("sh", "-c", "find . | cpio --quiet -o -H newc -R 0:0 > ../image", cwd=self.root)
        return self.folder / "image"
