"""Zeros are written over a region, and the daemon mends it before the agent's next round."""

import datetime
import json
import os
import signal
import subprocess
import time

import cotime
import pytest
from rig import PREFIX, wait_for

SIGNAL_OFFSET = 128


def stretch_at(moment, *place):
    text = datetime.datetime.fromtimestamp(moment, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"
    command = [PREFIX / "bin/cotime", "audit", *place, "--since", text, "--until", text, "--json"]
    answer = subprocess.run(command, capture_output=True, check=False).stdout
    guests = json.loads(answer)["guests"] if answer else []
    stretch = guests[0]["stretches"][0] if guests else {"verdict": "unknown"}
    return stretch["verdict"] != "unknown" and stretch


@pytest.mark.parametrize("offset, size", [(0, 8192), (SIGNAL_OFFSET, 8)], ids=["all", "signal"])
def test_the_time_without_a_bound_is_audited_as_a_lost_page(plant, offset, size):
    plant.start_daemon()
    plant.boot("press")
    agent = plant.agents["press"]
    places = [("press", "--regions", plant.regions), ("--clock", plant.clock("press"))]
    wait_for(lambda: stretch_at(time.time() - 0.5, *places[0]), 20, "record")
    with cotime.Clock(plant.clock("press")) as clock, (plant.regions / "guest-press").open("r+b") as region:
        wait_for(lambda: clock.synced_until() - clock.now().time_ns > 2 * 10**9, 20, "margin")
        for process in (agent, plant.daemon):
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
        os.pwrite(region.fileno(), bytes(size), offset)
        assert clock.now().error_ns == cotime.UNBOUNDED
        moment = time.time()
        plant.daemon.send_signal(signal.SIGCONT)
        wait_for(lambda: any(os.pread(region.fileno(), 8, SIGNAL_OFFSET)), 20, "signal")
        agent.send_signal(signal.SIGCONT)
        wait_for(lambda: clock.now().status is cotime.Status.SYNCED, 20, "SYNCED")
        for place in places:
            stretch = wait_for(lambda: stretch_at(moment, *place), 20, "verdict")
            assert (stretch["verdict"], stretch["cause"]) == ("bad", "lost_page")
