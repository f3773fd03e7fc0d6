import pytest


@pytest.fixture
def press(plant):
    """A plant whose guest of that name is SYNCED, with a margin that outlasts a busy machine's stalls."""
    plant.start_daemon()
    plant.start_agent("press")
    plant.in_guest("press", "wait", "--margin", 1)
    return plant
