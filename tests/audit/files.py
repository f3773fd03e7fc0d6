"""Where a run by hand keeps its files, and the ways in which they are lost."""

import ctypes
import os
import shutil
import struct
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

CLONE_NEWNS = 0x20000
MNT_DETACH = 2
VMCLOCK_SEQUENCE, VMCLOCK_MARKER = 12, 16


class Places(NamedTuple):
    records: Path
    memory: Path  # On a tmpfs.
    state: Path

    @property
    def regions(self):
        return self.memory / "host/regions"

    def file(self, what, guest):
        """What an event harms, or a wiped disk on that side."""
        return {
            "region": self.regions / f"guest-{guest}",
            "regions": self.regions,
            "ring": self.regions / "ring",
            "page": self.memory / f"{guest}/clock",
            "ceiling": self.memory / f"{guest}/clock.ceiling",
            "vmclock": self.memory / f"vmclock-{guest}",
            "page_folder": self.memory / str(guest),
            "guest": self.state / f"guest-{guest}",
            "host": self.state / "host",
        }[what]

    def filler(self, what):
        return {"memory": self.memory, "disks": self.state}[what] / "filler"


def own_mounts():
    """Keeps this thread's mounts from the machine, so that none outlives the run. False without root."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        return False
    for sharing in ("--make-rprivate", "--make-rshared"):
        subprocess.run(["mount", sharing, "/"], check=True)
    return True


def delete(path):
    """A folder goes even if a program is making files in it, or something is mounted there."""
    mounts = [Path(line.split()[1]) for line in Path("/proc/thread-self/mounts").read_text().splitlines()]
    for folder in reversed(mounts):
        if folder.is_relative_to(path):
            subprocess.run(["umount", "--lazy", folder], check=True)
    old = path.stat().st_ino if path.is_dir() else None
    with suppress(FileNotFoundError):
        while path.is_dir() and path.stat().st_ino == old:
            shutil.rmtree(path, ignore_errors=True)
        if old is None:
            path.unlink()


def replace(path):
    """With a copy of itself, as a restore from a backup would. The copy has the same identity inside."""
    copy = path.with_name(f".{path.name}.copy")
    with suppress(OSError):  # It may be gone, or memory full.
        shutil.copy2(path, copy)
        copy.replace(path)
    copy.unlink(missing_ok=True)


def truncate(path, share):
    with suppress(FileNotFoundError, PermissionError):  # A sealed file cannot be shrunk.
        os.truncate(path, int(path.stat().st_size * share))


def contents(path):
    """Of a file, or of each file in a folder. None if it is not there."""
    with suppress(FileNotFoundError):
        if not path.is_dir():
            return path.read_bytes(), path.stat().st_mode
        return {file.name: copy for file in path.iterdir() if (copy := contents(file))}
    return None


def put_back(path, copy, in_place=False):
    """What `contents` gave earlier. A file is renamed into place, or cut short and filled, as by cp."""
    with suppress(OSError):  # Its folder may be gone, or memory full.
        if isinstance(copy, dict):
            delete(path)
            path.mkdir(exist_ok=True)
            for name, each in copy.items():
                put_back(path / name, each)
        elif copy:
            written = path if in_place else path.with_name(f".{path.name}.copy")
            written.write_bytes(copy[0])
            written.chmod(copy[1])
            written.replace(path)


def make_vmclock(path):
    path.write_bytes(struct.pack("<4sIH", b"VCLK", 4096, 1).ljust(4096, b"\0"))


def raise_vmclock(path):
    """As a hypervisor does, under the page's sequence count."""
    with open(path, "r+b", buffering=0) as page:
        for offset in (VMCLOCK_SEQUENCE, VMCLOCK_MARKER, VMCLOCK_SEQUENCE):
            count = int.from_bytes(os.pread(page.fileno(), 4, offset), "little")
            os.pwrite(page.fileno(), (count + 1).to_bytes(4, "little"), offset)


class HungDisks:
    """Covers folders with a FUSE file system whose server never answers. See own_mounts()."""

    def __init__(self):
        self.devices = {}

    def hang(self, folder):
        folder.mkdir(parents=True, exist_ok=True)
        device = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"hung", bytes(folder), b"fuse", 0, options) != 0:
            raise OSError(ctypes.get_errno(), "cannot mount", folder)
        self.devices[folder] = device

    def heal(self, folder):
        os.close(self.devices.pop(folder))
        ctypes.CDLL(None).umount2(bytes(folder), MNT_DETACH)

    def keep(self, folders):
        for folder in self.devices.keys() - folders:
            self.heal(folder)
        for folder in folders - self.devices.keys():
            self.hang(folder)

    @contextmanager
    def lifted(self, folder):
        """So that whoever deals the faults does not hang too."""
        folders = set(self.devices)
        self.keep(folders - {folder})
        yield
        self.keep(folders)


def remount(folder):
    """On a fresh tmpfs, new files get the inode numbers of those on the last one."""
    delete(folder)
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", folder], check=True)


def fill(file):
    """Takes all that is left of its file system."""
    with suppress(OSError), open(file, "ab") as filler:
        for size in (2**power for power in range(30, 11, -3)):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
