"""Regions that guests have left behind."""

import time

from known_bug import known_bug, the_bug
from rig import wait_for

MOST_GUESTS = 4096
HEADER_BYTES = 16


@known_bug("departed-guests-use-up-the-ports")
def test_a_new_guest_is_served_beside_the_regions_of_4096_that_have_left(plant):
    with (plant.folder / "log").open("w") as log:
        plant.start_daemon(stderr=log)
    plant.boot("first")
    used = (plant.regions / "guest-first").read_bytes()
    for number in range(MOST_GUESTS - 1):
        (plant.regions / "draft").write_bytes(used[:HEADER_BYTES].ljust(len(used), b"\0"))
        last = (plant.regions / "draft").rename(plant.regions / f"guest-job{number:04}")
    wait_for(lambda: any(last.read_bytes()[HEADER_BYTES:]), 60, "admission")
    plant.start_agent("press")
    plant.wait_until("first", "SYNCED")
    wait_for(plant.clock("press").exists, 20, "clock page")
    time.sleep(3)
    status = plant.in_guest("press", "now")["status"]
    with the_bug():
        assert status == "SYNCED"
