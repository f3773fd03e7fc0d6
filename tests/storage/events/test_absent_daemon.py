"""The events and the audit of a time in which only the standby served, once the daemon is back."""

import json
import os
import shutil
import signal
import struct
import time

import pytest
from auditing import SECOND, audit, good_moment, story, text_of
from rig import PREFIX, cotime, wait_for

GOOD = ("good", None)
HOLDOVER_S = 3
pytestmark = pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])


class Absence:
    """Each guest would leave SYNCED in it, but for the standby."""

    def __init__(self, plant, how, guests, *flags, **options):
        self.plant, self.how = plant, how
        self.start_daemon = lambda: plant.start_daemon("off", *flags, **options)
        plant.agent_flags += ["--max-unchecked-s", HOLDOVER_S]
        self.start_daemon()
        plant.start_standby(*flags, **options)
        for guest in guests:
            plant.start_agent(guest)
        plant.wait_for_logs()
        # On record, and not only in the tool's own look.
        self.since = good_moment(*map(self.record_of, guests))
        wait_for(lambda: plant.on_host("status")["standby"]["state"] == "ready", 20, "standby")

    def record_of(self, guest):
        return guest, "--state", self.plant.folder / "host"

    def begin(self):
        self.plant.daemon.send_signal(self.how)
        self.began = time.time_ns()

    def last_beyond_the_holdover(self):
        time.sleep(max(0, HOLDOVER_S + 0.5 - (time.time_ns() - self.began) / SECOND))

    def end(self):
        if self.how == signal.SIGSTOP:
            self.plant.daemon.send_signal(signal.SIGCONT)
        else:
            self.plant.daemon.wait()
            self.start_daemon()

    def lines(self, guest):
        return json.loads(cotime("events", *self.record_of(guest), "--last", 0, "--json").stdout)

    def causes(self, guest):
        return [event["cause"] for event in self.lines(guest)]

    def story(self, guest, since, until):
        """A slow exchange just before a dropout leaves a moment unconfirmed."""
        told = story(since, until, *self.record_of(guest))
        return [part for part, after in zip(told, [*told[1:], GOOD])
                if part != ("unknown", "unconfirmed") or after[0] != "bad"]


def pause(plant, guest):
    before = plant.in_guest(guest, "status")["dropouts"]
    plant.on_host("mark", guest)
    wait_for(lambda: plant.in_guest(guest, "status")["dropouts"] > before, 20, "dropout")
    plant.wait_until(guest, "SYNCED")


def reboot(plant, guest):
    plant.kill(plant.agents[guest])
    for file in plant.folder.glob(f"{guest}.clock*"):
        file.unlink()
    shutil.rmtree(plant.folder / guest)
    plant.boot(guest)


def test_a_calm_absence_is_good_for_the_whole_host_and_has_no_line(plant, how):
    absence = Absence(plant, how, ["press", "lathe"])
    since = good_moment(("press", "--regions", plant.regions))
    absence.begin()
    plant.kill(plant.agents["lathe"])
    plant.boot("lathe")
    absence.last_beyond_the_holdover()
    assert story(since, time.time_ns() - SECOND, "press", "--regions", plant.regions) == [GOOD]
    absence.end()
    until = good_moment(absence.record_of("press"), absence.record_of("lathe"))
    window = "--since", text_of(since), "--until", text_of(until)
    assert plant.on_host("audit", *window)["verdict"] == "good"
    assert plant.on_host("events", *window) == []


def test_what_happened_to_each_guest_is_told_and_what_is_lost_is_unknown(plant, how):
    guests = ["paused", "flapping", "rebooted", "leaving"]
    absence = Absence(plant, how, guests)
    absence.begin()
    pause(plant, "paused")
    for _ in range(6):  # More than a report dates.
        pause(plant, "flapping")
    absence.last_beyond_the_holdover()
    still_synced = time.time_ns()
    reboot(plant, "rebooted")
    plant.on_host("provision", "visitor")
    visited = time.time_ns()
    (plant.regions / "guest-visitor").unlink()
    plant.kill(plant.agents["leaving"])
    (plant.regions / "guest-leaving").unlink()
    absence.end()
    # A plain user's agent cannot tell that nobody has the page from before its reboot, so it gets no `good`.
    until = good_moment(absence.record_of("paused"), absence.record_of("flapping"))
    wait_for(lambda: absence.causes("leaving") and absence.causes("rebooted"), 20, "lines")

    assert absence.causes("paused") == ["marker"]
    assert absence.story("paused", absence.since, until) == [GOOD, ("bad", "marker"), GOOD]

    lines = absence.lines("flapping")
    assert [(line["cause"], line.get("missed", 0)) for line in lines] == [("marker", 2)] + [("marker", 0)] * 3
    told = absence.story("flapping", absence.began, until)
    assert told[0][0] == "unknown" and told[-1] == GOOD and ("bad", "marker") in told

    assert absence.causes("rebooted") == ["guest_rebooted"]
    assert absence.story("rebooted", absence.began + SECOND, still_synced) == [("unknown", "not_watched")]
    assert ("bad", "guest_rebooted") in absence.story("rebooted", still_synced, until)

    assert absence.causes("leaving") == ["guest_missing" if how == signal.SIGKILL else "guest_stopped"]
    assert audit(absence.since, until, *absence.record_of("leaving"))["verdict"] == "unknown"
    window = "--since", text_of(visited), "--until", text_of(visited)
    assert cotime("audit", "--regions", plant.regions, *window, expect=3).stdout


def test_a_step_of_the_reference_is_laid_to_the_reference_and_not_to_the_daemon(plant, how):
    offset = plant.folder / "offset"
    offset.write_bytes(bytes(24))
    stepping = {"LD_PRELOAD": str(PREFIX / "tests/steppable-tai.so"), "TAI_OFFSET": str(offset)}
    absence = Absence(plant, how, ["press"], "--reference", "tai", "--steering-limit-ppm", 0.1,
                      env=os.environ | stepping)
    absence.begin()
    wait_for(lambda: plant.on_host("status")["served_by"] == "standby", 20, "standby")
    with offset.open("r+b") as file:
        file.write(struct.pack("q", 1_000_000))
    plant.wait_until("press", "HOLDOVER")
    host = plant.on_host("status")
    assert (host["served_by"], host["daemon"]["reference"]) == (None, "stepped")
    absence.last_beyond_the_holdover()
    absence.end()
    until = good_moment(absence.record_of("press"))
    assert set(absence.causes("press")) - {"found_wrong"} == {"reference_broke"}
    assert ("bad", "reference_broke") in absence.story("press", absence.began, until)


def test_each_dropout_of_utc_is_listed_with_its_cause_or_counted_as_missing(plant, how):
    def counted():
        return plant.in_guest("press", "now").get("host_clock", {}).get("utc_dropouts", 0)

    def stall_the_standby():
        for sent in signal.SIGSTOP, signal.SIGCONT:
            plant.standby.send_signal(sent)
            time.sleep(0.05)
        return counted() > before + 10  # More than the two hand over.

    def told_of(listed):
        return sum(1 + line.get("missed", 0) for line in listed)

    def lines():
        return plant.on_host("events", "--utc", "--last", 0)

    absence = Absence(plant, how, ["press"], "--reference", "monotonic", "--steering-limit-ppm", 1)
    absence.begin()
    before = counted()
    wait_for(stall_the_standby, 60, "dropouts of UTC")
    returned = time.time_ns()
    in_all = counted()
    absence.end()
    wait_for(lambda: plant.on_host("status")["served_by"] == "daemon", 20, "the daemon")
    wait_for(lambda: told_of(lines()) >= in_all, 20, "lines for UTC")
    listed = lines()
    assert any(line.get("missed") for line in listed)
    wait_for(lambda: told_of(listed) <= counted(), 20, "as many as are listed")
    causes = {line["cause"] for line in listed if line["began_utc_ns"] < returned - SECOND // 10}
    assert "utc_daemon_stalled" in causes and "utc_daemon_down" not in causes
