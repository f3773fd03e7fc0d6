"""Regions that guests have left behind."""

from rig import wait_for

MOST_GUESTS = 4096
HEADER_BYTES = 64


def test_a_new_guest_is_served_beside_the_regions_of_4096_that_have_left(plant):
    with (plant.folder / "log").open("w") as log:
        plant.start_daemon(stderr=log)
    plant.boot("first")
    used = (plant.regions / "guest-first").read_bytes()
    plant.on_host("provision", "vm")
    for number in range(MOST_GUESTS - 2):
        (plant.regions / "draft").write_bytes(used[:HEADER_BYTES].ljust(len(used), b"\0"))
        last = (plant.regions / "draft").rename(plant.regions / f"guest-job{number:04}")
    wait_for(lambda: any(last.read_bytes()[HEADER_BYTES:]), 60, "admission")
    with (plant.regions / "guest-job0000").open():  # Its guest is only paused.
        plant.boot("press")
    assert len(list(plant.regions.glob("guest-*"))) == MOST_GUESTS
    assert (plant.regions / "guest-vm").exists()
    assert (plant.regions / "guest-job0000").exists()
