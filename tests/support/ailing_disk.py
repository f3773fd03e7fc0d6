"""A file system of the test's own that hangs, fails, is frozen or is full. It needs root."""

import contextlib
import ctypes
import os
import subprocess

import pytest
from prerequisites import require_root

LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS = 0x20000
MS_REC_PRIVATE = 0x44000
MNT_DETACH = 2


def run(*command):
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


@pytest.fixture
def own_mounts():
    """Nobody else sees what this process mounts from now on, and the mounts end with it."""
    require_root()
    assert LIBC.unshare(CLONE_NEWNS) == 0 and LIBC.mount(None, b"/", None, MS_REC_PRIVATE, None) == 0


@contextlib.contextmanager
def mounted(folder, *arguments):
    folder.mkdir(exist_ok=True)
    run("mount", *arguments, folder)
    try:
        yield
    finally:
        LIBC.umount2(bytes(folder), MNT_DETACH)


@contextlib.contextmanager
def hung(folder):
    """A FUSE server that never answers, like one of NFS that is gone."""
    folder.mkdir(exist_ok=True)
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        assert LIBC.mount(b"hung", bytes(folder), b"fuse", 0, options.encode()) == 0
        try:
            yield device
        finally:
            LIBC.umount2(bytes(folder), MNT_DETACH)


@contextlib.contextmanager
def broken(folder):
    """Every call on it fails at once."""
    with hung(folder) as device:
        device.close()
        yield


@contextlib.contextmanager
def frozen(folder):
    """As for a snapshot. Not even SIGKILL ends a write to it, so it thaws however this process ends."""
    image = folder.with_suffix(".image")
    run("mkfs.ext4", "-q", image, "16M")
    script = 'fsfreeze -f "$0" && echo frozen && { read -r _; fsfreeze -u "$0"; }'
    with mounted(folder, "-o", "loop", image), subprocess.Popen(
            ["sh", "-c", script, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            start_new_session=True) as freezer:
        assert freezer.stdout.readline() == b"frozen\n"
        yield


@contextlib.contextmanager
def full(folder):
    with mounted(folder, "-t", "tmpfs", "-o", "size=4k", "full"):
        (folder / "ballast").write_bytes(bytes(4096))
        assert os.statvfs(folder).f_bavail == 0
        yield
