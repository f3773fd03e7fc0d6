"""Guests come and go amid drawn faults. Both commands are held against what their applications read."""

import bisect
import contextlib
import json
import mmap
import os
import random
import re
import shutil
import struct
import subprocess
import sys
import time
from collections import namedtuple
from itertools import groupby, pairwise

from rig import PREFIX, WITH_BINDING
from test_audit import EXIT_CODES, SECOND, text_of
from test_random_faults import APPLICATION

Reading = namedtuple("Reading", "before after is_clean")
ABSENCES = "guest_stopped", "guest_missing"
NO_LOG = rb"cotime: (no guest .* has a region or an event log|.* has no event log, or none yet.*)\n"
UNWATCHED = rb"cotime: the log cannot speak for these stretches.*\n(  .* to .*\n)+"
MARGIN_S = 1
# A bad stretch may start at the agent's last round.
WIDENING = SECOND * 3 // 10
CALM_AFTER = 10 * SECOND
DAY = 86400 * SECOND
ASKING = random.Random(0)  # Timing decides how often it draws, so the faults have another.


def alarms_among(lines, name):
    """A guest that has left stays listed, which says nothing of another."""
    return [line for line in lines if line.get("guest") == name or line["cause"] not in ABSENCES]


class Shop:
    """The guest `steady` rides out the others' faults, so that only they can then spoil an all-clear."""

    def __init__(self, plant, draw):
        self.plant, self.draw = plant, draw
        step = plant.folder / "step"
        step.write_bytes(bytes(4096))
        with step.open("r+b") as file:
            self.steps = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")  # As stepped_utc.cpp reads them.
        self.env = WITH_BINDING | {"LD_PRELOAD": str(PREFIX / "tests/stepped_utc.so"),
                                   "CLOCK_STEP": str(step)}
        self.state = plant.folder / "host"
        self.applications, self.left = {}, {}
        self.began = self.now() - 2 * DAY
        plant.start_daemon(env=self.env)
        self.launch("steady")
        plant.wait_until("steady", "SYNCED")

    def now(self):
        return time.time_ns() + sum(self.steps[1::2])

    def step(self, by):
        free = 2 * list(self.steps[::2]).index(0)
        self.steps[free + 1] = by
        self.steps[free] = time.time_ns()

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
        if self.plant.agents[name].poll() is None:  # Only a running agent can be asked by its clock.
            check_guest(self, name, self.began, self.now(), [self.own_place(name)])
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

    @contextlib.contextmanager
    def failing(self, folder):
        aside = folder.rename(self.plant.folder / "aside")
        self.replace(folder, lambda: folder.touch(exist_ok=False))
        yield
        time.sleep(1)
        folder.unlink()
        self.replace(folder, lambda: aside.rename(folder))

    @contextlib.contextmanager
    def restored(self, folder):
        backup = self.plant.folder / "backup"
        self.replace(backup, lambda: shutil.copytree(folder, backup))
        yield
        time.sleep(1.5)
        self.replace(folder, lambda: backup.rename(folder))

    def visit_on_a_failing_disk(self):
        with contextlib.ExitStack() as after_it, self.visitor() as name:
            after_it.enter_context(self.failing(self.state / "events"))
            self.lose_agent(name)

    def visit_and_restore(self):
        with contextlib.ExitStack() as after_it, self.visitor() as name:
            after_it.enter_context(self.restored(self.state / "events"))
            self.draw.choice([lambda: self.lose_agent(name), self.visit])()

    def visit_in_pairs(self):
        with self.visitor() as first, self.visitor() as second:
            self.lose_agent(self.draw.choice([first, second]))

    def mark_steady(self, its_disk):
        with its_disk(self.plant.folder / "steady"):
            for _ in range(self.draw.choice([1, 3])):
                self.plant.on_host("mark", "steady")
                time.sleep(0.5)
        time.sleep(2)  # For its margin.

    def mark_on_a_failing_disk(self):
        self.mark_steady(self.failing)

    def mark_and_restore(self):
        self.mark_steady(self.restored)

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
            self.step(-5 * SECOND)
            time.sleep(self.draw.choice([0, 1]))
            self.lose_agent(name)
            if self.plant.agents[name].poll() is not None:
                check_guest(self, name, self.began, self.now(), [("--state", self.plant.folder / name)])
                # Or a later step would hide this one: see test_unseen_steps.py.
                self.plant.boot(name, "--max-unchecked-s", MARGIN_S, env=self.env)

    def set_clock_back_and_forth(self):
        self.step(-DAY)
        time.sleep(2)
        self.step(DAY)

    def set_clock_ahead_for_a_dropout(self):
        with self.visitor() as name:
            self.step(self.draw.choice([2, 4]) * SECOND)
            self.lose_agent(name)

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
        return list(map(Reading._make, struct.iter_unpack("qqq", file.read_bytes())))

    def ask(self, command, since, until, place):
        result = subprocess.run([PREFIX / "bin/cotime", command, *place, "--since", text_of(since), "--until",
                                 text_of(until), "--json"], capture_output=True, env=self.env, check=False)
        if result.returncode in (2, 3) and re.fullmatch(NO_LOG, result.stderr) and not result.stdout:
            return result.returncode, None
        answer = json.loads(result.stdout or "null")
        # A command that has crashed exits 3 too.
        if command == "audit":
            assert answer and not result.stderr and result.returncode == EXIT_CODES[answer["verdict"]], result
        else:
            assert answer is not None and result.returncode == (3 if result.stderr else 0), result
            assert not result.stderr or re.fullmatch(UNWATCHED, result.stderr), result
        return result.returncode, answer

    def all_clears(self, name, since, until, place):
        """Of each command."""
        code, lines = self.ask("events", since, until, place)
        return self.ask("audit", since, until, place)[0] == 0, code == 0 and not alarms_among(lines, name)

    def stretches(self, since, until, place, verdict):
        answer = self.ask("audit", since, until, place)[1] or {"guests": []}
        return [(stretch["since_utc_ns"], stretch["until_utc_ns"]) for guest in answer["guests"]
                for stretch in guest["stretches"] if stretch["verdict"] == verdict]

    def whole_host(self):
        return [("--regions", self.plant.regions), ("--state", self.state)]

    def own_place(self, name):
        return "--clock", self.plant.clock(name)

    def places_of(self, name):
        return [*((name, *place) for place in self.whole_host()), ("--state", self.plant.folder / name)]


FAULTS = [Shop.visit, Shop.leave_in_an_outage, Shop.visit_in_an_outage, Shop.visit_on_a_full_disk,
          Shop.visit_on_a_failing_disk, Shop.visit_and_restore, Shop.set_clock_back_for_a_dropout,
          Shop.set_clock_back_and_forth, Shop.set_clock_ahead_for_a_dropout, Shop.visit_with_full_logs,
          Shop.visit_in_pairs, Shop.mark_on_a_failing_disk, Shop.mark_and_restore]


def taken_in(readings, since, until):
    part = readings[bisect.bisect_left(readings, (since,)):bisect.bisect_left(readings, (until,))]
    return [reading for reading in part if reading.after <= until]


def check_guest(shop, name, since, until, places, unnamed=()):
    """Returns how many of its readings were not clean."""
    as_taken = shop.readings(name)
    readings = sorted(as_taken)
    # If the clock has been set back, another pass's readings may lie between the two.
    spoiled_until = {one.before: after.before for one, after in pairwise(as_taken) if not one.is_clean}
    spoiled = [reading for reading in readings if not reading.is_clean]
    for place in places:
        for good in shop.stretches(since, until, place, "good"):
            assert not taken_in(spoiled, *good), (name, place, good)
            if good[1] - good[0] > 2 * WIDENING:
                inner = good[0] + WIDENING, good[1] - WIDENING
                assert shop.ask("events", *inner, place) == (0, []), (name, place, good)
        for first, last in shop.stretches(since, until, place, "bad"):
            if 0 < last - shop.left.get(name, last) < 2 * SECOND:  # The daemon's next look found it gone.
                last = shop.left[name]
            # Bad time has no long run of readings with none among them that is spoiled.
            marks = [first, *(reading.before for reading in taken_in(spoiled, first, last)), last]
            for one, other in pairwise(marks):
                start = max(one, spoiled_until.get(one, one)) + WIDENING
                assert not taken_in(readings, start, other - WIDENING), (name, place, first, last)
    for _, together in groupby(spoiled, lambda reading: reading.before // (SECOND // 2)):
        reading = ASKING.choice(list(together))
        for place in *unnamed, *places:
            assert not any(shop.all_clears(name, *reading[:2], place)), (name, place, reading)
    return len(spoiled)


def pass_calm_time(shop, after_a_fault, before_a_fault):
    """Gives the part of it that has no fault within 10 s."""
    since = shop.now() + after_a_fault * CALM_AFTER
    length = shop.draw.randint(3, 6) * SECOND
    time.sleep(((after_a_fault + before_a_fault) * CALM_AFTER + length) / SECOND)
    return since, since + length


def test_no_all_clear_covers_a_spoiled_reading_and_calm_time_has_one(plant):
    seed = int(os.environ.get("COTIME_SEED", 1))
    print(f"COTIME_SEED={seed}")
    shop = Shop(plant, random.Random(seed))
    time.sleep(3)  # The host's verdict is unknown around a guest's coming.
    faults = shop.draw.sample(FAULTS, len(FAULTS))
    middle = shop.draw.randrange(1, len(faults))
    calms = []
    for run in faults[:middle], faults[middle:], []:
        calms.append(pass_calm_time(shop, bool(calms), bool(run)))
        for fault in run:
            print(shop.now(), fault.__name__)
            fault(shop)
    until = shop.now()

    spoiled = [check_guest(shop, name, shop.began, until, shop.places_of(name), shop.whole_host())
               for name in shop.applications]
    assert sum(map(bool, spoiled)) >= 9
    assert check_guest(shop, "steady", shop.began, until, [shop.own_place("steady")])
    assert plant.daemon.poll() is plant.agents["steady"].poll() is shop.applications["steady"].poll() is None
    tenths = [(start, start + SECOND // 10 - 1) for calm in calms for start in range(*calm, SECOND // 10)]
    for place in *shop.whole_host(), *shop.places_of("steady"), shop.own_place("steady"):
        unclear = [tenth for tenth in tenths if not all(shop.all_clears("steady", *tenth, place))]
        print(f"{place}: both commands clear {1 - len(unclear) / len(tenths):.1%} of {len(tenths) / 10} s")
        assert len(unclear) <= len(tenths) / 100, shop.ask("audit", *unclear[0], place)
        for calm in calms:  # What is not clear may be unknown, but never bad.
            assert not shop.stretches(*calm, place, "bad"), place
            assert not alarms_among(shop.ask("events", *calm, place)[1], "steady"), place
