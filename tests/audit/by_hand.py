"""A host and its guests on the real counter, without the simulator, and faults dealt from outside.

The faults are logged as they land. A run that is started again on the same folder, after the machine lost
power, carries on from there.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from timeline import selects

REFUSED = (2, 3)


def now_ns():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Places(NamedTuple):
    records: Path
    memory: Path  # On a tmpfs.
    state: Path

    @property
    def regions(self):
        return self.memory / "host/regions"

    def file(self, what, guest):
        """What a `delete` event removes, or a wiped disk on that side."""
        return {
            "region": self.regions / f"guest-{guest}",
            "regions": self.regions,
            "ring": self.regions / "ring",
            "page": self.memory / f"{guest}/clock",
            "page_folder": self.memory / str(guest),
            "guest": self.state / f"guest-{guest}",
            "host": self.state / "host",
        }[what]

    def filler(self, what):
        return {"memory": self.memory, "disks": self.state}[what] / "filler"


def remove(path):
    if path.is_dir():
        shutil.rmtree(path, ignore_errors=True)
    else:
        path.unlink(missing_ok=True)


def fill(file):
    """Takes all that is left of its file system."""
    with suppress(OSError), open(file, "ab") as filler:
        for size in (2**power for power in range(30, 11, -3)):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)


class Program:
    """A process group that is off or stopped while any fault says so."""

    def __init__(self, command, cores, log, guest=None, **variables):
        self.command, self.log, self.guest, self.variables = command, log, guest, variables
        self.process, self.off, self.stopped = None, 0, 0
        self.cores, self.launched_ns = set(cores), None

    def follow(self):
        if self.off and self.process:
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            self.process = None
        if not self.off and not self.stopped and not self.process:
            command = ["taskset", "-c", ",".join(map(str, self.cores)), *map(str, self.command)]
            with open(self.log, "a") as log:
                env, self.launched_ns = {**os.environ, **self.variables}, now_ns()
                self.process = subprocess.Popen(command, stdout=log, stderr=log, env=env, process_group=0)
        if self.process:
            os.killpg(self.process.pid, signal.SIGSTOP if self.stopped else signal.SIGCONT)

    def strays(self):
        """Whether a thread may run on a core that the program was not given. The first is taskset's too."""
        threads = {int(name) for name in os.listdir(f"/proc/{self.process.pid}/task")} - {self.process.pid}
        with suppress(ProcessLookupError):
            return any(os.sched_getaffinity(thread) - self.cores for thread in threads)
        return False


def flags(table, *keys):
    return [word for key in keys if key in table for word in ("--" + key.replace("_", "-"), table[key])]


class Machine:
    def __init__(self, prefix, recorder, places, scenario, host_options=()):
        """`recorder` gives the command for a guest's folder. What the scenario leaves out has its default."""
        self.tool, self.places, self.scenario = prefix / "bin/cotime", places, scenario
        words = ["--regions", places.regions, "--state", places.file("host", None), "--identity", "host"]
        words += ["--mode", scenario["host_mode"]] if "host_mode" in scenario else []
        words += [*flags(scenario, "steering_limit_ppm"), *host_options]
        *others, own = cores = sorted(os.sched_getaffinity(0))
        placement = scenario.get("placement", "shared")
        words += ["--cpu", own] if placement == "own" else []
        self.host = Program([prefix / "bin/cotime-host", *words], cores, places.records / "host.log")
        self.agents, self.applications = [], []
        groups = scenario.get("group", [])
        for guest in range(scenario["guests"]):
            home, clock = places.records / f"guest-{guest}", places.file("page", guest)
            home.mkdir(parents=True, exist_ok=True)
            setup = {key: value for group in groups if selects(group, guest) for key, value in group.items()}
            words = ["--regions", places.regions, "--name", guest, "--identity", guest, "--clock", clock]
            words += ["--state", places.file("guest", guest), *flags(scenario, "transport")]
            words += ["--oscillator", "own"] if setup.get("oscillator") == "own" else []
            words += flags(setup, "sync_hz", "max_unchecked_s")
            mine = {"own": others, "shared": cores, "tied": [cores[guest % len(cores)]]}[placement]
            agent = [prefix / "bin/cotime-guest", *words]
            self.agents.append(Program(agent, mine, home / "agent.log", guest))
            log = home / "recorder.log"
            self.applications.append(Program(recorder(home), mine, log, COTIME_CLOCK=str(clock)))
        self.programs = [self.host, *self.agents, *self.applications]
        self.full = []
        self.log = {**scenario, "group": [{"oscillator": "shared"}, *groups], "start_ns": now_ns()}
        self.log |= {"event": [], "crashes": [], "refusals": [], "strays": {}}
        self.log |= {"alive": 0, "looks_at_cores": 0}

    def now(self):
        return (now_ns() - self.log["start_ns"]) / 1e9

    def write_log(self):
        self.log["alive"] = self.now()
        (self.places.records / "faults.new").write_text(json.dumps(self.log))
        (self.places.records / "faults.new").replace(self.places.records / "faults.json")

    def wipe_memory(self, guest):
        remove(self.places.file("page_folder", guest))
        self.places.file("page_folder", guest).mkdir(parents=True, exist_ok=True)

    def mark(self, guests):
        """The guests whose marks were acknowledged."""
        marks = [[self.tool, "mark", str(guest), "--regions", self.places.regions] for guest in guests]
        with open(self.places.records / "marks.log", "a") as log:
            marking = [subprocess.Popen(mark, stdout=log, stderr=log) for mark in marks]
        return [guest for guest, process in zip(guests, marking) if process.wait() == 0]

    def signal(self, event, guests, change):
        targets = [self.host] if event["process"] == "host" else [self.agents[guest] for guest in guests]
        if event["process"] == "guest":
            targets = [self.applications[guest] for guest in guests] + targets
        for program in targets:
            program.off += change * (event["kind"] == "kill")
            program.stopped += change * (event["kind"] != "kill")
            program.follow()
        for guest in guests if change > 0 and (event["kind"], event["process"]) == ("kill", "guest") else []:
            self.wipe_memory(guest)

    def deal(self, event, change):
        kind, guests = event["kind"], [guest for guest in range(len(self.agents)) if selects(event, guest)]
        if change > 0:
            event["landed"] = {**event, "at": self.now(), "until": self.log["seconds"]}
            self.log["event"].append(event["landed"])
            self.write_log()
        elif event.get("mark") or kind == "mark":
            event["landed"]["marked"] = self.mark(guests)
        if kind in ("kill", "hang", "pause"):
            self.signal(event, guests, change)
        elif kind in ("delete", "disk") and change > 0:
            for path in {self.places.file(event.get("what") or event["side"], guest) for guest in guests}:
                remove(path)
        elif kind == "full":
            (self.full.append if change > 0 else self.full.remove)(event["what"])
            (fill if event["what"] in self.full else remove)(self.places.filler(event["what"]))
            if change > 0:
                event["landed"]["pageless"] = [n for n in guests if not self.places.file("page", n).exists()]
        if change < 0:  # The last of many programs is launched well after the first.
            event["landed"]["until"] = self.now()

    def supervise(self, program):
        """Starts a program that has ended again, as its unit would."""
        if program.process and (code := program.process.poll()) is not None:
            if code in REFUSED and program not in self.applications:
                launched = (program.launched_ns - self.log["start_ns"]) / 1e9
                self.log["refusals"].append((launched, self.now(), code, program.guest))
            else:
                self.log["crashes"].append((self.now(), f"{program.log} ended with {code}"))
            program.off += 1
            program.follow()
            program.off -= 1
            program.follow()
        elif program.process and program not in self.applications:
            self.log["looks_at_cores"] += 1
            if program.strays():
                self.log["strays"].setdefault(str(program.log), self.now())

    def wait_until(self, moment):
        """Meanwhile notes crashes, and what is done to the whole machine from outside."""
        while (before := self.now()) < moment:
            time.sleep(min(moment - before, 0.1))
            for program in self.programs:
                self.supervise(program)
            for what in self.full:
                fill(self.places.filler(what))
            (looked, wall), self.wall = self.wall, (self.now(), time.time() - self.now())
            if abs(self.wall[1] - wall) > 0.5:
                self.log["event"].append({"kind": "wall_step", "at": looked, "until": self.now()})
            if self.now() - self.log["alive"] > 2:
                frozen = {"kind": "pause", "what": "machine", "at": self.log["alive"], "until": self.now()}
                self.log["event"].append(frozen)
            self.write_log()

    def boot(self):
        if (self.places.records / "faults.json").exists():
            self.log = json.loads((self.places.records / "faults.json").read_text())
            for event in self.log["event"]:
                event["until"] = min(event["until"], self.now())
        outage = {"kind": "power_loss", "at": self.log["alive"]}
        remove(self.places.memory)
        remove(self.places.filler("disks"))
        for guest in range(len(self.agents)):
            self.wipe_memory(guest)
        self.places.regions.parent.mkdir()
        for program in self.programs:
            program.follow()
        self.log["event"].append({**outage, "until": self.now()})
        self.wall = (self.now(), time.time() - self.now())
        self.write_log()

    def run(self, events):
        try:
            self.boot()
            events = [dict(event) for event in events if event["at"] > self.now()]
            edges = [(event["at"], 1, event) for event in events]
            edges += [(event["until"], -1, event) for event in events]
            for moment, change, event in sorted(edges, key=lambda edge: edge[0]):
                self.wait_until(moment)
                self.deal(event, change)
            self.wait_until(self.scenario["seconds"])
            self.write_log()
        finally:
            for program in reversed(self.programs):
                program.off += 1
                program.follow()
            remove(self.places.memory)
            remove(self.places.filler("disks"))
