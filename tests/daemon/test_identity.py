"""The epoch of a host whose identity changes."""

import shutil


def test_going_back_to_an_earlier_identity_does_not_bring_back_its_epoch(plant):
    seen = []

    def serve_as(identity):
        plant.start_daemon("off", "--identity", identity)
        name = f"guest{len(seen)}"
        plant.boot(name)
        seen.append(plant.in_guest(name, "now")["epoch"])
        plant.kill(plant.agents[name])
        plant.kill(plant.daemon)

    for identity in "ABAB":
        serve_as(identity)
    for records in (plant.regions, plant.folder / "host"):
        shutil.rmtree(records)
    serve_as("A")
    assert len(set(seen)) == 5
