"""Where a run by hand keeps its files, and the ways in which they are lost."""

import ctypes
import os
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

CLONE_NEWNS = 0x20000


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
