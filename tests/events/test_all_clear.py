"""Guests come and go amid drawn faults. Both commands are held against what their applications read."""

import bisect
import contextlib
import json
import mmap
import os
import random
import shutil
import struct
import subprocess
import sys
import time
from collections import namedtuple
from itertools import groupby, pairwise

from rig import PREFIX, WITH_BINDING
from test_audit import SECOND, text_of
from test_random_faults import APPLICATION

Reading = namedtuple("Reading", "before after is_clean")
ABSENCES = "guest_stopped", "guest_missing"
MARGIN_S = 1
# A bad stretch may start at the agent's last round.
WIDENING = SECOND * 3 // 10
CALM_AFTER = 10 * SECOND


class Shop:
    """The guest `steady` rides out every fault, so that only the others can spoil an all-clear."""

    def __init__(self, plant, draw):
        self.plant, self.draw = plant, draw
        step = plant.folder / "step"
        step.write_bytes(bytes(8))
        with step.open("r+b") as file:
            self.step = memoryview(mmap.mmap(file.fileno(), 8)).cast("q")
        self.env = WITH_BINDING | {"LD_PRELOAD": str(PREFIX / "tests/stepped_utc.so"),
                                   "CLOCK_STEP": str(step)}
        self.state = plant.folder / "host"
        self.applications, self.left = {}, {}
        plant.start_daemon(env=self.env)
        self.launch("steady")
        plant.wait_until("steady", "SYNCED")

    def now(self):
        return time.time_ns() + self.step[0]

    def launch(self, name, *flags):
        (self.plant.folder / name).mkdir()
        self.plant.start_agent(name, *flags, env=self.env)
        subprocess.run([PREFIX / "bin/cotime", "wait", "--clock", self.plant.clock(name), "--timeout", "1"],
                       capture_output=True, check=False)
        self.applications[name] = self.plant.start(sys.executable, "-c", APPLICATION, self.plant.clock(name),
                                                   self.plant.folder / f"{name}.read", "0.002", env=self.env)

    @contextlib.contextmanager
    def visitor(self):
        name = f"visitor{len(self.applications)}"
        self.launch(name, "--max-unchecked-s", MARGIN_S)
        time.sleep(self.draw.choice([0.3, 2]))
        yield name
        self.plant.kill(self.applications[name])
        self.plant.agents[name].terminate()
        self.plant.agents[name].wait()
        (self.plant.regions / f"guest-{name}").unlink(missing_ok=True)
        self.left[name] = self.now()

    def lose_agent(self, name):
        self.plant.kill(self.plant.agents[name])
        time.sleep(MARGIN_S + 1)
        if self.draw.random() < 0.5:
            self.plant.boot(name, "--max-unchecked-s", MARGIN_S, env=self.env)

    def visit(self):
        with self.visitor() as name:
            self.lose_agent(name)

    def leave_in_an_outage(self):
        with self.visitor():
            self.plant.kill(self.plant.daemon)
            time.sleep(MARGIN_S + 1)
        self.plant.start_daemon(env=self.env)

    def visit_in_an_outage(self):
        self.plant.kill(self.plant.daemon)
        with self.visitor():
            pass
        self.plant.start_daemon(env=self.env)

    def visit_on_a_full_disk(self):
        """What the disk has can be rewritten, but it takes no new log."""
        (self.state / f"events/guest-visitor{len(self.applications)}").touch()
        self.visit()

    def visit_on_a_failing_disk(self):
        logs, aside = self.state / "events", self.plant.folder / "aside"
        with self.visitor() as name:
            logs.rename(aside)
            self.replace(logs, lambda: logs.touch(exist_ok=False))
            self.lose_agent(name)
        time.sleep(1)
        logs.unlink()
        self.replace(logs, lambda: aside.rename(logs))

    def visit_and_restore(self):
        backup = self.plant.folder / "backup"
        with self.visitor() as name:
            self.replace(backup, lambda: shutil.copytree(self.state / "events", backup))
            self.draw.choice([lambda: self.lose_agent(name), self.visit])()
        time.sleep(1.5)
        self.replace(self.state / "events", lambda: backup.rename(self.state / "events"))

    def visit_with_full_logs(self):
        """Blank lines and slots fill them, so that each write rotates."""
        with self.visitor() as name:
            for _ in range(4):
                for folder in self.state / f"events/guest-{name}", self.plant.folder / name:
                    for file in *folder.glob("events.jsonl"), *folder.glob("watched*"):
                        with file.open("a") as opened:
                            opened.write("\n" * 2**19)
                self.plant.on_host("mark", name)
                time.sleep(1)

    def set_clock_back_for_a_dropout(self):
        with self.visitor() as name:
            time.sleep(6)
            self.step[0] -= 5 * SECOND
            time.sleep(self.draw.choice([0, 1]))
            self.lose_agent(name)

    def set_clock_back_and_forth(self):
        self.step[0] -= 86400 * SECOND
        time.sleep(2)
        self.step[0] += 86400 * SECOND

    @staticmethod
    def replace(folder, take_its_place):
        """The daemon may make the folder again, or rotate a file in it, at any moment."""
        for _ in range(100):
            shutil.rmtree(folder, ignore_errors=True)
            with contextlib.suppress(OSError):
                return take_its_place()
        raise AssertionError(f"{folder} stays")

    def readings(self, name):
        file = self.plant.folder / f"{name}.read"
        file.touch()
        return sorted(map(Reading._make, struct.iter_unpack("qqq", file.read_bytes())))

    def ask(self, command, since, until, place):
        result = subprocess.run([PREFIX / "bin/cotime", command, *place, "--since", text_of(since), "--until",
                                 text_of(until), "--json"], capture_output=True, env=self.env, check=False)
        has_no_log = result.returncode in (2, 3) and b"event log" in result.stderr
        assert has_no_log or (result.returncode in (0, 1, 3) and result.stdout), result
        return result.returncode, json.loads(result.stdout or "null")

    def all_clears(self, name, since, until, place):
        """Of each command. A guest that has left stays listed, which says nothing of another."""
        code, lines = self.ask("events", since, until, place)
        return (self.ask("audit", since, until, place)[0] == 0,
                code == 0 and all(line["guest"] != name and line["cause"] in ABSENCES for line in lines))

    def stretches(self, since, until, place, verdict):
        answer = self.ask("audit", since, until, place)[1] or {"guests": []}
        return [(stretch["since_utc_ns"], stretch["until_utc_ns"]) for guest in answer["guests"]
                for stretch in guest["stretches"] if stretch["verdict"] == verdict]

    def whole_host(self):
        return [("--regions", self.plant.regions), ("--state", self.state)]

    def places_of(self, name):
        return [*((name, *place) for place in self.whole_host()), ("--state", self.plant.folder / name)]


FAULTS = [Shop.visit, Shop.leave_in_an_outage, Shop.visit_in_an_outage, Shop.visit_on_a_full_disk,
          Shop.visit_on_a_failing_disk, Shop.visit_and_restore, Shop.set_clock_back_for_a_dropout,
          Shop.set_clock_back_and_forth, Shop.visit_with_full_logs]


def taken_in(readings, since, until):
    part = readings[bisect.bisect_left(readings, (since,)):bisect.bisect_left(readings, (until,))]
    return [reading for reading in part if reading.after <= until]


def check_guest(shop, name, since, until):
    """Returns how many of its readings were not clean."""
    readings = shop.readings(name)
    spoiled = [reading for reading in readings if not reading.is_clean]
    for place in shop.places_of(name):
        for good in shop.stretches(since, until, place, "good"):
            assert not taken_in(spoiled, *good), (name, place, good)
        for first, last in shop.stretches(since, until, place, "bad"):
            if 0 < last - shop.left.get(name, last) < 2 * SECOND:  # The daemon's next look found it gone.
                last = shop.left[name]
            # Bad time has no long run of readings with none among them that is spoiled.
            marks = [first, *(reading.before for reading in taken_in(spoiled, first, last)), last]
            for one, other in pairwise(marks):
                assert not taken_in(readings, one + WIDENING, other - WIDENING), (name, place, first, last)
    for _, together in groupby(spoiled, lambda reading: reading.before // (SECOND // 2)):
        reading = shop.draw.choice(list(together))
        for place in *shop.whole_host(), *shop.places_of(name):
            assert not any(shop.all_clears(name, *reading[:2], place)), (name, place, reading)
    return len(spoiled)


def test_no_all_clear_covers_a_spoiled_reading_and_calm_time_has_one(plant):
    seed = int(os.environ.get("COTIME_SEED", 1))
    print(f"COTIME_SEED={seed}")
    shop = Shop(plant, random.Random(seed))
    since = shop.now() - 2 * 86400 * SECOND
    time.sleep(5)  # For the margin of `steady`.
    first_calm = shop.now() - 2 * SECOND, shop.now() - SECOND
    for fault in shop.draw.sample(FAULTS, len(FAULTS)):
        print(shop.now(), fault.__name__)
        fault(shop)
    calm = shop.now() + CALM_AFTER
    time.sleep(CALM_AFTER / SECOND + 3)
    until = shop.now()

    assert sum(check_guest(shop, name, since, until) > 0 for name in shop.applications) >= 6
    for place in *shop.whole_host(), *shop.places_of("steady"):
        print(shop.ask("audit", calm, until, place), shop.ask("events", since, until, place))
        assert all(shop.all_clears("steady", calm, until, place)), place
    for place in shop.places_of("steady"):
        assert all(shop.all_clears("steady", *first_calm, place)), place
