"""A Linux VM under QEMU's software emulation, with Debian's kernel, systemd and cotime's packages."""

import json
import os
import re
import select
import shutil
import socket
import subprocess
import time
from pathlib import Path

from rig import LIBRARIES, WITNESS, extract_packages, run, unpack

FILES = {
    "etc/passwd": "root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/sh\n",
    "etc/group": "root:x:0:\nnogroup:x:65534:\nlibvirt-qemu:x:64055:\n",
    "etc/machine-id": "0123456789abcdef0123456789abcdef\n",
    "etc/os-release": "ID=debian\n",
    "etc/systemd/system/test.service":
        "[Service]\nExecStart=/bin/sh /etc/obey\nStandardInput=tty\nTTYPath=/dev/ttyS1\n"
        "Environment=SYSTEMD_PAGER= SYSTEMD_COLORS=0\n",
    "etc/obey": 'stty -echo -onlcr; while echo END $?; read -r line; do (eval "$line") </dev/null; done',
}


def merge(tree, root):
    run("sh", "-c", 'tar -C "$0" --exclude=./usr/share -c . | tar -C "$1" --keep-directory-symlink -x',
        tree, root)


def add_libraries(root):
    """Copies from this machine whatever the programs link to and the image lacks."""
    programs = [file for folder in ("usr/bin", "usr/lib/systemd") for file in (root / folder).iterdir()
                if file.is_file() and not file.is_symlink()]
    search = {"LD_LIBRARY_PATH": f"{root}/{LIBRARIES}:{root}/{LIBRARIES}/systemd", "PATH": os.defpath}
    listing = subprocess.run(["ldd", *programs], env=search, capture_output=True, text=True).stdout
    for library in set(re.findall(r"(/\S+) \(0x", listing)):
        if not Path(library).is_relative_to(root):
            shutil.copy(library, root / ("usr/lib64" if "ld-linux" in library else LIBRARIES))


def make_image(folder):
    root = folder / "root"
    for name in ("bin", "sbin", "lib", "lib64"):
        (root / "usr" / name).mkdir(parents=True)
        (root / name).symlink_to(f"usr/{name}")
    for name in ("dev", "proc", "run", "sys", "tmp", "var/tmp"):
        (root / name).mkdir(parents=True)
    merge(unpack("systemd"), root)
    merge(unpack("busybox-static"), root)
    merge(extract_packages(folder / "packages", "cotime-host", "cotime-guest", "cotime-tools", "libcotime0"),
          root)
    shutil.copy(WITNESS, root / "usr/bin")
    add_libraries(root)
    for applet in run(root / "bin/busybox", "--list").stdout.split():
        if not os.path.lexists(root / "bin" / applet):
            (root / "bin" / applet).symlink_to("busybox")
    for name, text in FILES.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    run("chmod", "-R", "a+rX", root)
    run("sh", "-c", "find . | cpio --quiet -o -H newc -R 0:0 > ../image", cwd=root)
    return folder / "image"


class Vm:
    def __init__(self, start, image, folder, *qemu_arguments, kernel_arguments=""):
        [kernel] = unpack("linux-image-cloud-amd64").glob("boot/vmlinuz-*")
        self.console = folder / "console"
        self.monitor, qemus_end = socket.socketpair()
        self.process = start([
            "qemu-system-x86_64", "-accel", "tcg", "-m", "512", "-nodefaults", "-display", "none",
            "-no-reboot", "-kernel", kernel, "-initrd", image,
            # An emulated TSC is sound, but the kernel's checks of it are upset by the emulator's delays.
            "-append", "console=ttyS0 quiet panic=-1 tsc=reliable no_timer_check cryptomgr.notests "
            f"rdinit=/usr/lib/systemd/systemd systemd.unit=test.service {kernel_arguments}",
            "-serial", f"file:{self.console}", "-serial", "stdio",
            "-chardev", f"socket,id=qmp,fd={qemus_end.fileno()}", "-mon", "chardev=qmp,mode=control",
            *qemu_arguments,
        ], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, pass_fds=[qemus_end.fileno()])
        qemus_end.close()
        self.replies = self.monitor.makefile()
        self.qmp("qmp_capabilities")
        self.output_and_status()

    def qmp(self, command):
        self.monitor.sendall(json.dumps({"execute": command}).encode())
        while "return" not in (reply := json.loads(self.replies.readline())):
            assert "error" not in reply, reply

    def output_and_status(self):
        deadline = time.monotonic() + 600
        text = b""
        while not (end := re.search(rb"END (\d+)\n$", text)):
            ready = select.select([self.process.stdout], [], [], max(0, deadline - time.monotonic()))[0]
            more = self.process.stdout.read(4096) if ready else b""
            assert more, f"the VM fell silent after {text}\n{self.console.read_text()}"
            text += more
        return text[:end.start()].decode().strip(), int(end[1])

    def attempt(self, command):
        self.process.stdin.write(f"{command}\n".encode())
        return self.output_and_status()

    def sh(self, command):
        output, status = self.attempt(command)
        assert status == 0, f"{command}\n{output}\n{self.attempt('journalctl -n 40')[0]}"
        return output
