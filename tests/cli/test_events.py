import json
import os
import signal

from rig import cotime, wait_for


def logged(plant):
    return json.loads(cotime("events", "--state", plant.folder / "press", "--last", 0, "--json").stdout)


def wait_for_loss(plant, cause):
    """Returns the event, once it and the recovery after it are on the disk."""
    def found():
        events = logged(plant)
        matches = [event for event in events if event["cause"] == cause and event["to"] == "HOLDOVER"]
        return matches and events[-1]["to"] == "SYNCED" and matches[-1]

    return wait_for(found, 20, cause)


def test_each_loss_has_its_cause_and_outlives_the_agent(plant):
    plant.start_daemon()
    plant.boot("press")

    plant.kill(plant.daemon)
    plant.wait_until("press", "HOLDOVER")
    plant.start_daemon()
    outage = wait_for_loss(plant, "daemon_silent")
    assert len(outage["exchanges"]) == 24
    assert all(exchange["t4"] <= exchange["t1"] < outage["time_ns"] for exchange in outage["exchanges"])

    cotime("mark", "press", "--regions", plant.regions)
    wait_for_loss(plant, "marker")

    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.wait_until_readers_hold_over("press")
    plant.agents["press"].send_signal(signal.SIGCONT)
    wait_for_loss(plant, "agent_held_up")

    before = logged(plant)
    plant.kill(plant.agents["press"])
    plant.wait_until_readers_hold_over("press")
    plant.start_agent("press")
    wait_for_loss(plant, "agent_started")
    assert logged(plant)[:len(before)] == before
    text = cotime("events", "--clock", plant.clock("press"), "--exchanges").stdout
    assert "the daemon did not answer" in text and "ROUND TRIP" in text


def test_events_wait_for_a_failing_disk(plant):
    (plant.folder / "press/events.jsonl").mkdir(parents=True)
    plant.start_daemon()
    plant.boot("press")
    cotime("mark", "press", "--regions", plant.regions)
    plant.wait_until("press", "SYNCED")
    (plant.folder / "press/events.jsonl").rmdir()
    wait_for_loss(plant, "marker")
    assert logged(plant)[0]["cause"] == "agent_started"


def test_a_disk_that_hangs_holds_up_neither_the_agent_nor_its_stop(plant):
    (plant.folder / "press").mkdir()
    os.mkfifo(plant.folder / "press/events.jsonl")  # Opening it blocks for ever.
    plant.start_daemon()
    plant.boot("press")
    assert plant.in_guest("press", "capture", plant.folder / "out", "--seconds", 0.5)["exchanges"] > 0
    plant.agents["press"].terminate()
    assert plant.agents["press"].wait(timeout=5) == 0
