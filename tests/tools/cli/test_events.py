import json
import os
import signal
import struct
import time

import pytest
from plant import Plant
from rig import cotime, of_each_thread, responders_of, wait_for

PUBLISHED_TIME_OFFSET = 136  # In a guest's region.
SIGNAL_OFFSET, VOID = 128, 1 << 58
SLEEPS = {"202", "219", "230"}  # The system calls futex, restart_syscall and clock_nanosleep.

pytestmark = pytest.mark.usefixtures("short_holdover")


def logged(plant):
    wait_for((plant.folder / "press/events.jsonl").exists, 20, "log")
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
    wait_for_loss(plant, "agent_down")
    assert logged(plant)[:len(before)] == before
    text = cotime("events", "--clock", plant.clock("press"), "--exchanges").stdout
    assert "neither the daemon nor a standby answered" in text and "ROUND TRIP" in text


def test_the_host_says_when_for_how_long_and_why(plant):
    def ended(cause):
        return wait_for(lambda: [event for event in plant.hosts_log("press")
                                 if event["cause"] == cause and not event["goes_on"]], 20, cause)[-1]

    plant.start_daemon()
    plant.boot("lathe")
    plant.boot("press")
    before = time.time_ns()
    cotime("mark", "press", "--regions", plant.regions)
    marked = ended("marker")
    assert marked["planned"] and marked["began_utc_ns"] + marked["length_ns"] > before

    plant.kill(plant.agents["press"])
    killed = time.time_ns()
    plant.wait_until_readers_hold_over("press")
    silent = plant.hosts_log("press")[-1]
    assert (silent["cause"], silent["goes_on"], silent["planned"]) == ("agent_silent", True, False)
    assert killed < silent["began_utc_ns"] < time.time_ns()
    plant.start_agent("press")
    down = ended("agent_down")
    assert down["number"] == silent["number"] and abs(down["began_utc_ns"] - silent["began_utc_ns"]) < 50e6

    plant.kill(plant.daemon)
    plant.wait_until("press", "HOLDOVER")
    plant.wait_until("lathe", "HOLDOVER")
    assert plant.hosts_log("press")[-1]["cause"] == "daemon_silent"
    plant.start_daemon()
    ended("daemon_silent")
    around = plant.on_host("events", "press", "--at", down["utc"], expect=3)
    assert "daemon_silent" in [event["cause"] for event in around if not event["goes_on"]]
    assert plant.on_host("events", "press", "--until", "1h", expect=3) == []

    def on_disk():
        return json.loads(cotime("events", "--state", plant.folder / "host", "--json").stdout)

    def outages_go_on():
        return [event["goes_on"] for event in on_disk() if event["cause"] == "daemon_silent"]

    wait_for(lambda: outages_go_on() == [False, False], 20, "log on the disk")
    causes = [event["cause"] for event in on_disk() if event["guest"] == "press"]
    assert [causes.count(cause) for cause in ("marker", "agent_silent", "agent_down")] == [1, 0, 1]
    assert "marker (planned)" in cotime("events", "--regions", plant.regions).stdout
    cotime("events", "pres", "--regions", plant.regions, expect=2)


def test_a_stretch_that_turns_out_wrong_is_in_both_logs(plant):
    """A host's time that is suddenly 2 s ahead is what a guest sees after an unmarked freeze."""
    plant.start_daemon()
    plant.agent_flags = []
    plant.boot("press")
    plant.wait_for_logs()
    plant.kill(plant.daemon)
    before = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    with open(plant.regions / "guest-press", "r+b", buffering=0) as region:
        os.pwrite(region.fileno(), (before + 2 * 10**9).to_bytes(8, "little"), PUBLISHED_TIME_OFFSET)
    [stretch] = wait_for(lambda: [event for event in logged(plant) if event["cause"] == "found_wrong"],
                         10, "wrong stretch")
    assert stretch["began_ns"] < before < stretch["began_ns"] + stretch["length_ns"]
    assert {event["cause"] for event in plant.hosts_log()} >= {"found_wrong", "unmarked_pause"}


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


@pytest.mark.parametrize("a_member_reads", [True, False])
def test_an_undated_marker_excuses_a_pause_but_no_dropout_that_a_member_met(plant, a_member_reads):
    def vmclock(marker):
        return struct.pack("<4sIH6xQ", b"VCLK", 4096, 1, marker).ljust(4096, b"\0")

    def stops_asleep():
        """An agent that is stopped within a round may count the dropout before it sees the marker."""
        agent.send_signal(signal.SIGCONT)
        time.sleep(0.01)
        agent.send_signal(signal.SIGSTOP)
        os.waitpid(agent.pid, os.WUNTRACED)
        calls = of_each_thread(agent.pid, "syscall")
        return all(calls[thread].split()[0] in SLEEPS for thread in responders_of(agent))

    page = plant.folder / "vmclock"
    page.write_bytes(vmclock(0))
    plant.start_daemon()
    plant.boot("press", "--vmclock", page)
    agent = plant.agents["press"]
    wait_for(lambda: stops_asleep() and plant.in_guest("press", "now")["status"] == "SYNCED", 20, "stop")
    wait_for(lambda: plant.on_host("status")["guests"][0]["status"] == "stale"
             and plant.on_host("status")["guests"][0]["coasting_ns"] == 0, 40, "end of the margin")
    time.sleep(0.1)  # A reader counts the agent as silent after 0.5 s, and the host after 0.4 s.
    if a_member_reads:
        assert plant.in_guest("press", "now")["status"] == "HOLDOVER"
    seen = time.time_ns()
    with page.open("r+b") as file:
        file.write(vmclock(1))
    agent.send_signal(signal.SIGCONT)
    ended = wait_for(lambda: [event for event in plant.hosts_log("press") if not event["goes_on"]
                              and event["began_utc_ns"] + event["length_ns"] > seen], 20, "its end")
    assert ended[0]["cause"] == ("agent_held_up" if a_member_reads else "marker")


def test_a_region_that_is_back_before_the_agent_looks_blames_no_reading(plant: Plant) -> None:
    def is_void() -> bool:
        return int.from_bytes(os.pread(file.fileno(), 8, SIGNAL_OFFSET), "little") & VOID != 0

    plant.start_daemon()
    plant.boot("press")
    region, agent = plant.regions / "guest-press", plant.agents["press"]
    agent.send_signal(signal.SIGSTOP)
    os.waitpid(agent.pid, os.WUNTRACED)
    with region.open("rb") as file:
        aside = region.rename(plant.regions / "aside")
        wait_for(is_void, 20, "the daemon to see the loss")
        aside.rename(region)
        wait_for(lambda: not is_void(), 20, "service")
    agent.send_signal(signal.SIGCONT)
    causes = wait_for(lambda: {event["cause"] for event in logged(plant)} & {"lost_page", "reference_broke"},
                      20, "line")
    assert causes == {"lost_page"}
