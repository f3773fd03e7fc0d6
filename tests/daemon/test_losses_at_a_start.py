"""A folder is lost at each step of a program's start in turn."""

import itertools
import os

import pytest
from rig import PREFIX, agent_command, daemon_command, wait_for

GONE = "the folder is gone"


@pytest.mark.parametrize("program, lost", [("daemon", "regions"), ("agent", "regions"), ("agent", "clock")])
def test_the_guest_gets_its_clock(plant, program, lost):
    folders = {"regions": plant.regions, "clock": plant.folder / "run"}
    plant.clock = lambda _: folders["clock"] / "clock"
    commands = {"daemon": daemon_command(plant.regions, plant.folder),
                "agent": [*agent_command(plant.regions, folders["clock"])[:-1], plant.folder / "guest"]}
    command, ready = commands.pop(program), {"daemon": "serving", "agent": "publishing"}[program]
    plant.start(*commands.popitem()[1])
    loss = {"LD_PRELOAD": str(PREFIX / "tests/lose-at-close.so"), "LOSE": str(folders[lost])}
    for step in itertools.count(1):
        log = plant.folder / f"{step}.log"
        with open(log, "w") as output:
            process = plant.start(*command, env=os.environ | loss | {"LOSE_AT": str(step)}, stderr=output)
        wait_for(lambda: ready in log.read_text() or process.poll() is not None, 20, "start")
        assert process.poll() is None, f"at step {step}: {log.read_text()}"
        if GONE not in log.read_text().partition(ready)[0]:
            break
        plant.wait_until("press", "SYNCED")
        plant.kill(process)
    assert step > 10
