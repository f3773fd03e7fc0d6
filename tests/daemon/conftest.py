import os

import pytest
from holders import DAEMON, Device
from prerequisites import require_root
from rig import wait_for


@pytest.fixture
def press(plant):
    """A region that is being served, and that this process does not map."""
    require_root()
    os.chown(plant.regions, DAEMON, DAEMON)
    plant.folder.chmod(0o755)
    device = Device(plant, "press", "ivshmem")
    device.memory.close()
    device.alias.unlink()
    plant.start_daemon()
    wait_for(device.is_served, 10, "service")
    yield device
    device.file.close()
