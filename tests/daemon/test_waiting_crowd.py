"""Hundreds of agents for each core boot at once, each with as much weight as the daemon."""

import json
import os
import subprocess
import time

from prerequisites import require
from rig import PREFIX, wait_for

CORES = sorted(os.sched_getaffinity(0))[:4]
GUESTS = 256 * len(CORES)


def test_guests_that_wait_do_not_keep_the_daemon_from_admitting_and_serving_them(plant):
    """So large a crowd is owed no 3 s. The deadline only tells a slow boot from one that has stalled."""
    require(subprocess.call(["chrt", "-f", "98", "true"]) == 0, "real-time priority")
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, CORES)
    # The crowd would starve this test too, and so come slowly.
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
    try:
        for core in CORES:
            plant.start("taskset", "-c", core, "setpriv", "--pdeathsig", "KILL", "sh", "-c",
                        "while :; do :; done", start_new_session=True)
        plant.start_daemon(start_new_session=True, stderr=subprocess.DEVNULL)
        wait_for((plant.regions / "ring").exists, 10, "daemon")
        for number in range(GUESTS):  # Guests that shared a folder would queue for its lock.
            (plant.folder / str(number)).mkdir()
            plant.start(PREFIX / "bin/cotime-guest", "--regions", plant.regions, "--name", number, "--clock",
                        plant.folder / f"{number}/clock", "--state", plant.folder / f"{number}/state",
                        start_new_session=True, stderr=subprocess.DEVNULL)

        def all_are_synced():
            time.sleep(1)  # Each look takes a core for a while.
            status = subprocess.run(["chrt", "-f", "1", PREFIX / "bin/cotime", "status", "--json",
                                     "--regions", plant.regions], capture_output=True, check=False)
            return [guest["status"] for guest in json.loads(status.stdout)["guests"]] == GUESTS * ["SYNCED"]

        wait_for(all_are_synced, 25, "crowd that is all SYNCED")
    finally:
        for process in plant.processes:
            process.kill()
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
        os.sched_setaffinity(0, before)
