"""Under random faults, `cotime audit` is held against all that a busy and a slow application read."""

import bisect
import os
import random
import signal
import struct
import subprocess
import sys
import time

import pytest
from counter_file import CounterFile
from rig import WITH_BINDING, wait_for
from stolen_time import StolenTime, unless_time_was_stolen
from test_audit import audit, good_moment, second_host

# For each reading: the system clock before and after it, and whether it was SYNCED and right.
APPLICATION = """
import cotime, struct, sys, time
clock, record = cotime.Clock(sys.argv[1]), open(sys.argv[2], "ab", buffering=0)
print(flush=True)
while True:
    before, earliest = time.time_ns(), time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    now = clock.now()
    latest, after = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW), time.time_ns()
    clean = int(now.status) == 2 and earliest - now.error_ns <= now.time_ns <= latest + now.error_ns
    record.write(struct.pack("qqq", before, after, clean))
    time.sleep(float(sys.argv[3]))
"""
MARGIN_S = 1


class Faults:
    """Each ends with all the programs running."""

    def __init__(self, plant, draw):
        self.draw = draw
        self.host, self.other = plant, second_host(plant)
        self.states = {self.host: plant.folder / "host", self.other: plant.folder / "other"}
        self.readings = plant.regions / "readings"
        for host, state in self.states.items():
            host.start_daemon(state=state)
            host.wait_for_logs()
        plant.boot("bystander")
        plant.kill(plant.agents["bystander"])
        self.counter = CounterFile(plant.folder / "counter", plant.clock("bystander"))
        plant.agent_flags += [*self.counter.flags, "--oscillator", "shared", "--max-unchecked-s", MARGIN_S,
                              "--sync-hz", 128]
        self.boot()

    def boot(self):
        self.host.boot("press")
        self.applications = [self.host.start(sys.executable, "-c", APPLICATION, self.host.clock("press"),
                                             self.readings, rest, env=WITH_BINDING, stdout=subprocess.PIPE)
                             for rest in ("0.0003", "0.7")]
        for application in self.applications:  # The next fault may take away what it has yet to open.
            assert application.stdout.readline()

    def start_daemon(self):
        self.host.start_daemon(state=self.states[self.host])

    def linger(self):
        time.sleep(self.draw.choice([0, 0.05, 0.5, 1.5 * MARGIN_S]))

    def hang(self, process, meanwhile):
        process.send_signal(signal.SIGSTOP)
        meanwhile()
        self.linger()
        process.send_signal(signal.SIGCONT)

    def mark(self):
        self.host.on_host("mark", "press")

    def pause(self):
        self.hang(self.host.agents["press"], self.mark)

    def hang_agent(self):
        self.hang(self.host.agents["press"], self.linger)

    def hang_daemon(self):
        self.hang(self.host.daemon, self.draw.choice([self.linger, self.mark, self.kill_agent]))

    def kill_agent(self, meanwhile=lambda: None):
        self.host.kill(self.host.agents["press"])
        meanwhile()
        self.linger()
        self.host.start_agent("press")

    def kill_daemon(self):
        self.host.kill(self.host.daemon)
        self.draw.choice([self.linger, self.mark, self.kill_agent, self.jump_unmarked])()
        self.linger()
        self.start_daemon()

    def jump_unmarked(self):
        self.counter.jump(self.draw.choice([-20_000, 20_000]))
        time.sleep(0.2)

    def hide_a_jump(self):
        def jump_and_hide():
            self.jump_unmarked()
            self.draw.choice([self.mark, self.lose_file, self.lose_file_with_no_agent])()

        self.hang(self.host.daemon, jump_and_hide)

    def mark_often(self):
        for _ in range(8):
            self.mark()
            self.host.wait_until("press", "SYNCED")

    def lose_file(self):
        self.draw.choice([lambda: self.host.clock("press").unlink(missing_ok=True),
                          lambda: self.host.clock("press").open("w").close(),
                          lambda: (self.host.regions / "guest-press").unlink()])()

    def lose_file_with_no_agent(self):
        self.kill_agent(self.lose_file)

    def lose_file_with_no_daemon(self):
        self.hang(self.host.daemon, self.lose_file)

    def move(self):
        def leave():
            (self.host.regions / "guest-press").unlink()
            self.host, self.other = self.other, self.host

        self.kill_agent(leave)

    def reboot(self, meanwhile=lambda: None):
        for application in self.applications:
            self.host.kill(application)
        self.host.kill(self.host.agents["press"])
        off = time.time_ns()
        self.counter.count_a_boot()
        for file in self.host.folder.glob("press.clock*"):
            file.unlink()
        for file in self.host.folder.glob("press/press.*"):  # The agent's notes of this boot.
            file.unlink()
        meanwhile()
        self.linger()
        with self.readings.open("ab") as record:
            record.write(struct.pack("qqq", off, time.time_ns(), False))
        self.boot()

    def cut_power(self):
        """The disks keep any part of what they had, flushed or not."""
        def go_dark():
            self.host.kill(self.host.daemon)
            for name in "guest-press", "ring", "last-seen", "unlogged":
                (self.host.regions / name).unlink(missing_ok=True)
            for file in sorted([*self.host.folder.rglob("watched*"), *self.host.folder.rglob("*.jsonl")]):
                os.truncate(file, max(0, file.stat().st_size - self.draw.choice([0, 1, 64, 500])))
            self.start_daemon()

        self.reboot(go_dark)

    def recover(self):
        wait_for((self.host.regions / "guest-press").exists, 20, "region")
        self.host.wait_until("press", "SYNCED")


# The guest is watched throughout these, since its counts outlast them.
OUTAGES = [Faults.mark, Faults.pause, Faults.hang_agent, Faults.hang_daemon, Faults.kill_agent,
           Faults.kill_daemon, Faults.jump_unmarked]
LOSSES = [Faults.mark_often, Faults.lose_file, Faults.lose_file_with_no_agent, Faults.hide_a_jump,
          Faults.lose_file_with_no_daemon, Faults.move, Faults.reboot, Faults.cut_power]


def good_readings(readings, answer):
    """Those that were surely taken in a good stretch."""
    good = [stretch for stretch in answer["stretches"] if stretch["verdict"] == "good"]
    ends = [stretch["until_utc_ns"] for stretch in good]
    for reading in readings:
        place = bisect.bisect_left(ends, reading[1])
        if place < len(good) and good[place]["since_utc_ns"] <= reading[0]:
            yield reading


@pytest.mark.parametrize("kinds", [OUTAGES * 3, OUTAGES + LOSSES * 2], ids=["outages", "losses"])
def test_good_is_said_of_no_other_reading_than_a_clean_one_and_of_nearly_all_those(plant, kinds):
    seed = int(os.environ.get("COTIME_SEED", random.getrandbits(32)))
    print(f"COTIME_SEED={seed}")
    draw = random.Random(seed)
    is_watched = set(kinds) == set(OUTAGES)
    faults = Faults(plant, draw)
    wait_for((plant.folder / "press/events.jsonl").exists, 20, "log")
    places = [("press", "--state", plant.folder / "host", "--state", plant.folder / "other"),
              ("--state", plant.folder / "press")]
    with StolenTime(os.sched_getaffinity(0)) as stolen:
        since = good_moment(*places)
        for fault in draw.sample(kinds, len(kinds)):
            print(time.time_ns(), fault.__name__)
            fault(faults)
            faults.recover()
            if is_watched:  # A report holds only so much, so the daemon is given a look after each fault.
                good_moment(("press", "--regions", plant.regions))
            time.sleep(draw.choice([0, 0.3, 1, 2]))
        until = good_moment(*places)
    for application in faults.applications:
        assert application.poll() is None
        plant.kill(application)

    readings = [reading for reading in struct.iter_unpack("qqq", faults.readings.read_bytes())
                if since <= reading[0] and reading[1] <= until]
    clean = sum(reading[2] for reading in readings)
    assert 0 < clean < len(readings)
    for place in places:
        answer = audit(since, until, *place)
        called_good = list(good_readings(readings, answer))
        print(f"{len(called_good) / clean:.2%} of {clean} clean readings are good;",
              f"{len(readings) - clean} are not clean;", answer["causes"])
        false = [before for before, _, is_clean in called_good if not is_clean]
        for stretch in answer["stretches"]:
            print(stretch["since_utc_ns"], stretch["verdict"], stretch["cause"])
        assert not false, f"{len(false)} readings from {false[0]} to {false[-1]}"
        assert answer["verdict"] == "bad"
        if is_watched:
            missed_by_s = (0.99 - len(called_good) / clean) * (until - since) / 1e9
            with unless_time_was_stolen(stolen.frozen_s(), missed_by_s):
                assert len(called_good) >= 0.99 * clean
