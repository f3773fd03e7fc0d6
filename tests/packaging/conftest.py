import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from libvirt_host import LibvirtHost


@pytest.fixture
def regions():
    """A folder directly in /dev/shm, where libvirt needs it."""
    folder = Path(tempfile.mkdtemp(prefix="cotime-test-", dir="/dev/shm"))
    yield folder
    shutil.rmtree(folder)
    for alias in folder.parent.glob(f"{folder.name}-*"):
        alias.unlink()


@pytest.fixture
def start(regions, shared):
    """Starts processes, which end before their folders are removed."""
    started = []

    def start_one(command, **options):
        started.append(subprocess.Popen([str(word) for word in command], **options))
        return started[-1]

    yield start_one
    for process in started:
        process.kill()
        process.wait()


@pytest.fixture
def shared():
    """A folder with a short name, which every user may write."""
    with tempfile.TemporaryDirectory(prefix="cotime-") as name:
        Path(name).chmod(0o777)
        yield Path(name)


@pytest.fixture
def power_on(start, shared):
    def host(name, days):
        host = LibvirtHost(start, shared, name, days)
        host.take_vms_for_kvm()
        host.start_daemon()
        return host

    return host
