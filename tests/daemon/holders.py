"""Stand-ins for those who have a region open: a VM, and a process of any user."""

import mmap
import os
import subprocess

PMEM_OFFSET = 2 << 20
PMEM_SIZE = 32 << 20
MARKING, HELD, VOID = 1 << 56, 1 << 57, 1 << 58
DAEMON, STRANGER, QEMU = 64001, 64002, 64003
PYTHON = "/usr/bin/python3"


class Device:
    """A guest's region, held as QEMU holds it."""

    def __init__(self, plant, name, carrier="pmem"):
        plant.on_host("provision", name, "--carrier", carrier)
        self.path = plant.regions / f"guest-{name}"
        self.alias = plant.regions.with_name(f"{plant.regions.name}-guest-{name}")
        self.offset = PMEM_OFFSET if carrier == "pmem" else 0
        self.file = self.alias.open("r+b", buffering=0)
        self.memory = mmap.mmap(self.file.fileno(), 0)

    def word(self, offset):
        return int.from_bytes(os.pread(self.file.fileno(), 8, self.offset + offset), "little")

    def signal(self):
        return self.word(128)

    def is_served(self):
        return self.word(144) != 0

    def has_dated_marker(self):
        marker = self.signal() % 2**40
        return 0 != marker == self.word(176) and not self.signal() & MARKING and self.word(160) != 0


def as_user(user):
    return {"user": user, "group": user, "extra_groups": [], "cwd": "/"}


def hold(host, user, code, *prefix):
    """Runs Python as that user, and keeps it alive."""
    code = f"import fcntl, mmap, os, signal\n{code}\nprint(flush=True)\ninput()"
    process = host.start(*prefix, PYTHON, "-c", code, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                         **as_user(user))
    assert process.stdout.readline()
    return process
