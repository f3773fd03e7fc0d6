"""A host and its guests on the real counter, without the simulator, and faults dealt by signals.

The faults are logged as they land. A run that is started again on the same folder, after the machine lost
power, carries on from there.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import NamedTuple


def now_ns():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Release(NamedTuple):
    """An installation, and the folder of a recorder that may have been built against an older one."""

    prefix: Path
    tools: Path

    def environment(self, **more):
        libraries = [str(self.prefix / "lib"), *filter(None, [os.environ.get("LD_LIBRARY_PATH")])]
        return {**os.environ, "LD_LIBRARY_PATH": ":".join(libraries), **more}


class Program:
    """A process group that is off or stopped while any fault says so. Each launch is of the next release."""

    def __init__(self, releases, command, cores, log, **variables):
        self.releases, self.command, self.log, self.variables = cycle(releases), command, log, variables
        self.process, self.off, self.stopped = None, 0, 0
        self.cores = set(cores)

    def follow(self):
        if self.off and self.process:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
            self.process = None
        if not self.off and not self.stopped and not self.process:
            release = next(self.releases)
            command = ["taskset", "-c", ",".join(map(str, self.cores)), *map(str, self.command(release))]
            with open(self.log, "a") as log:
                print("launching", *release, file=log, flush=True)
                env = release.environment(**self.variables)
                self.process = subprocess.Popen(command, stdout=log, stderr=log, env=env, process_group=0)
        if self.process:
            os.killpg(self.process.pid, signal.SIGSTOP if self.stopped else signal.SIGCONT)

    def strays(self):
        """Whether a thread may run on a core that the program was not given. The first is taskset's too."""
        threads = {int(name) for name in os.listdir(f"/proc/{self.process.pid}/task")} - {self.process.pid}
        with suppress(ProcessLookupError):
            return any(os.sched_getaffinity(thread) - self.cores for thread in threads)
        return False


def random_faults(seconds, guests, seed):
    draw, at = random.Random(seed), 2
    while (at := at + draw.expovariate(1 / 2.5)) < seconds - 4:
        kind, process = draw.choice(
            [(kind, process) for kind in ("kill", "hang") for process in ("host", "agent")]
            + [("kill", "guest"), ("pause", "guest"), ("pause", "guest")]
        )
        event = {"kind": kind, "process": process, "at": at, "until": at + 0.02 * 150 ** draw.random()}
        if process != "host":
            first = draw.randrange(guests)
            event["guests"] = f"{first}-{draw.choice([first, draw.randrange(first, guests)])}"
        yield {**event, "mark": kind == "pause" and draw.random() < 0.5}


def installed(program, *arguments):
    return lambda release: [release.prefix / "bin" / program, *arguments]


def rotated(items, by):
    return items[by % len(items):] + items[:by % len(items)]


class Machine:
    def __init__(self, releases, recorder, folder, memory, state, scenario, host_options=()):
        """`recorder` gives the command for a guest's folder and a release. `memory` should be on a tmpfs."""
        self.tool, self.folder, self.memory = releases[-1].prefix / "bin/cotime", folder, memory
        installations = list({release.prefix: release for release in releases}.values())
        self.regions = memory / "regions"
        self.scenario = scenario
        words = ["--regions", self.regions, "--state", state / "host", "--identity", "host"]
        words += ["--mode", scenario.get("host_mode", "poll"), *host_options]
        *others, own = cores = sorted(os.sched_getaffinity(0))
        placement = scenario.get("placement", "own")
        words += ["--cpu", own] if placement == "own" else []
        self.host = Program(installations, installed("cotime-host", *words), cores, folder / "host.log")
        self.agents, self.applications = [], []
        for guest in range(scenario["guests"]):
            home, clock = folder / f"guest-{guest}", memory / str(guest) / "clock"
            home.mkdir(parents=True, exist_ok=True)
            words = ["--regions", self.regions, "--name", guest, "--identity", guest, "--clock", clock]
            words += ["--state", state / f"guest-{guest}", "--transport", scenario.get("transport", "both")]
            agent, application = installed("cotime-guest", *words), partial(recorder, home)
            mine = {"own": others, "shared": cores, "tied": rotated(cores, guest)[:1]}[placement]
            self.agents.append(Program(rotated(installations, guest), agent, mine, home / "agent.log"))
            order, log = rotated(releases, guest), home / "recorder.log"
            self.applications.append(Program(order, application, mine, log, COTIME_CLOCK=str(clock)))
        self.programs = [self.host, *self.agents, *self.applications]
        self.log = {**scenario, "start_ns": now_ns(), "event": [], "crashes": [], "alive": 0}
        self.log |= {"looks_at_cores": 0, "strays": {}}

    def now(self):
        return (now_ns() - self.log["start_ns"]) / 1e9

    def write_log(self):
        self.log["alive"] = self.now()
        (self.folder / "faults.new").write_text(json.dumps(self.log))
        (self.folder / "faults.new").replace(self.folder / "faults.json")

    def wipe_memory(self, guest):
        shutil.rmtree(self.memory / str(guest), ignore_errors=True)
        (self.memory / str(guest)).mkdir(parents=True)

    def deal(self, event, change):
        first, _, last = event.get("guests", f"0-{len(self.agents) - 1}").partition("-")
        guests = range(int(first), int(last or first) + 1)
        targets = [self.host] if event["process"] == "host" else [self.agents[guest] for guest in guests]
        if event["process"] == "guest":
            targets = [self.applications[guest] for guest in guests] + targets
        for guest in guests if change < 0 and event.get("mark") else []:
            mark = [self.tool, "mark", str(guest), "--regions", self.regions]
            subprocess.run(mark, check=True, stdout=subprocess.DEVNULL)
        if change < 0:
            event["landed"]["until"] = self.now()
        else:
            event["landed"] = {**event, "kind": event["kind"], "at": self.now(), "until": self.log["seconds"]}
            self.log["event"].append(event["landed"])
        for program in targets:
            program.off += change * (event["kind"] == "kill")
            program.stopped += change * (event["kind"] != "kill")
            program.follow()
        for guest in guests if change > 0 and (event["kind"], event["process"]) == ("kill", "guest") else []:
            self.wipe_memory(guest)
        if change < 0:  # The last of many programs is launched well after the first.
            event["landed"]["until"] = self.now()

    def wait_until(self, moment):
        """Meanwhile notes crashes, and what is done to the whole machine from outside."""
        while (before := self.now()) < moment:
            wall = time.time() - before
            time.sleep(min(moment - before, 0.1))
            if abs(time.time() - self.now() - wall) > 0.5:
                self.log["event"].append({"kind": "wall_step", "at": before, "until": self.now()})
            for program in self.programs:
                if program.process and program.process.poll() is not None:
                    what = f"{program.log} ended with {program.process.returncode}"
                    self.log["crashes"].append((self.now(), what))
                    program.process = None
                if program.process and program not in self.applications:
                    self.log["looks_at_cores"] += 1
                    if program.strays():
                        self.log["strays"].setdefault(str(program.log), self.now())
            if self.now() - self.log["alive"] > 2:
                self.log["event"].append({"kind": "pause", "at": self.log["alive"], "until": self.now()})
            self.write_log()

    def boot(self):
        if (self.folder / "faults.json").exists():
            self.log = json.loads((self.folder / "faults.json").read_text())
            for event in self.log["event"]:
                event["until"] = min(event["until"], self.now())
        outage = {"kind": "power_loss", "at": self.log["alive"]}
        shutil.rmtree(self.memory, ignore_errors=True)
        for guest in range(len(self.agents)):
            self.wipe_memory(guest)
        self.host.follow()
        self.log["event"].append({**outage, "until": self.now()})
        for program in self.programs:
            program.follow()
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
            shutil.rmtree(self.memory, ignore_errors=True)
