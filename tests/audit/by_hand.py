"""A host and its guests on the real counter, without the simulator, and faults dealt from outside.

The faults are logged as they land. A run that is started again on the same folder, after the machine lost
power, carries on from there.
"""

import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import files
import services
from programs import REAL_TIME, UNPRIVILEGED, Program, Session, follow, now_ns, restart
from timeline import LOSSES, selects

REFUSED = (2, 3)
CLAIMS_BOOT = 80  # Its place in a region.
AGENT_KEYS = ("sync_hz", "max_unchecked_s", "envelope_step_ppm", "lane_floor_to_host_ns")


def flags(table, *keys):
    return [word for key in keys if key in table for word in ("--" + key.replace("_", "-"), table[key])]


def agent_flags(setup):
    return ["--oscillator", "own"] * (setup.get("oscillator") == "own") + flags(setup, *AGENT_KEYS)


class Machine:
    def __init__(self, releases, recorder, places, scenario, host_options=()):
        """`releases` has the prefix that is "new", and perhaps an "older" one, on which the host then starts.
        `recorder` gives the command for a guest's folder. What the scenario leaves out has its default."""
        self.releases, self.places, self.scenario = releases, places, scenario
        words = ["--regions", places.regions, "--state", places.file("host", None), "--identity", "host"]
        words += ["--mode", scenario["host_mode"]] if "host_mode" in scenario else []
        words += [*flags(scenario, "steering_limit_ppm"), *host_options]
        *others, own = cores = sorted(os.sched_getaffinity(0))
        placement = scenario.get("placement", "shared")
        words += ["--cpu", own] if placement == "own" else []
        self.sessions = [Session() for _ in range(scenario["guests"] + 1)]
        log = places.records / "host.log"
        self.host = Program(self.sessions[-1], [*UNPRIVILEGED, "cotime-host", *words], cores, log)
        self.agents, self.applications, self.loops = [], [], []
        self.setups = []  # For each agent: how many words of its command are fixed, and its group's keys.
        groups = scenario.get("group", [])
        for guest, session in enumerate(self.sessions[:-1]):
            home, clock = places.records / f"guest-{guest}", places.file("page", guest)
            home.mkdir(parents=True, exist_ok=True)
            setup = {key: value for group in groups if selects(group, guest) for key, value in group.items()}
            words = ["--regions", places.regions, "--name", guest, "--identity", guest, "--clock", clock]
            words += ["--state", places.file("guest", guest), *flags(scenario, "transport")]
            words += ["--vmclock", places.file("vmclock", guest)] * setup.get("vmclock", False)
            mine = {"own": others, "shared": cores}.get(placement, [cores[guest % len(cores)]])
            agent = [*UNPRIVILEGED, "cotime-guest", *words]
            self.setups.append((len(agent), setup))
            self.agents.append(Program(session, agent + agent_flags(setup), mine, home / "agent.log", guest))
            application = ["env", f"COTIME_CLOCK={clock}"]
            application += recorder(home, setup.get("applications", "usual"))
            self.applications.append(Program(session, application, mine, home / "recorder.log"))
            if placement == "full":
                loop = ["timeout", scenario["seconds"] + 600, "sh", "-c", "while :; do :; done"]
                self.loops.append(Program(session, loop, mine, home / "loop.log"))
        self.programs = [self.host, *self.agents, *self.applications]
        self.install(self.agents, "new")
        self.install([self.host], "older" if "older" in releases else "new")
        self.full, self.freezes = [], []
        self.disks, self.hung, self.alarms = files.HungDisks(), [], 0
        self.log = {**scenario, "group": [{"oscillator": "shared"}, *groups], "start_ns": now_ns()}
        self.log |= {"event": [], "crashes": [], "refusals": [], "strays": {}}
        self.log |= {"alive": 0, "looks_at_cores": 0, "walls": [self.pair_clocks()]}
        self.services = {}
        if scenario.get("packaged"):
            self.package()

    def package(self):
        """What the units give: a supervisor, watchdogs, priorities, a weight, and a time daemon to ask."""
        self.services = {"host": services.Supervisor(), "agents": services.Supervisor()}
        self.services["chronyd"] = services.Chronyd()
        self.host.command += ["--time-source", self.services["chronyd"].setting]
        self.host.environment = [self.services["host"].variable, "WATCHDOG_USEC=1000000"]
        for agent in self.agents:
            agent.environment = [self.services["agents"].variable, "COTIME_WATCHDOG=1"]
        for program in (self.host, *self.agents):
            program.alone = True
            program.command[:len(UNPRIVILEGED)] = REAL_TIME
        Path(f"/proc/{self.host.session.shell.pid}/autogroup").write_text("-20")

    def pair_clocks(self):
        """The run's time and the system clock's."""
        tries = [(self.now(), time.time_ns(), self.now()) for _ in range(5)]
        return min(tries, key=lambda each: each[2] - each[0])[:2]

    def ask_audit(self, side, guest):
        since, until = (datetime.fromtimestamp(ns / 1e9, UTC).isoformat() for _, ns in self.log["walls"])
        command = [self.releases["new"] / "bin/cotime", "audit", "--json", "--since", since, "--until", until]
        where = {"host": [str(guest), "--regions", self.places.regions]}
        command += where.get(side, ["--clock", self.places.file("page", guest)])
        asked = subprocess.run(command, capture_output=True, text=True, check=False)
        answer = {**json.loads(asked.stdout or "{}"), "code": asked.returncode, "said": asked.stderr}
        (self.places.records / f"guest-{guest}/audit-{side}.json").write_text(json.dumps(answer))

    def debrief(self):
        """What the programs say of the run afterwards, and what their supervisor saw."""
        self.log["walls"][1:] = [self.pair_clocks()]
        questions = [(side, guest) for side in ("host", "guest") for guest in range(len(self.agents))]
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(self.ask_audit, *zip(*questions)))
        heard = self.services["host"].heard
        signs = sorted(heard["READY=1"] + heard["WATCHDOG=1"])
        self.log["signs_of_life"] = [(ns - self.log["start_ns"]) / 1e9 for ns in signs]
        outlived = [program for program in self.programs if program.sweep()]
        self.log["crashes"] += [(self.now(), f"{each.log}: a helper outlived it") for each in outlived]

    def install(self, programs, release):
        for program in programs:
            name = os.path.basename(program.command[len(UNPRIVILEGED)])
            program.command[len(UNPRIVILEGED)] = self.releases[release] / "bin" / name

    def now(self):
        return (now_ns() - self.log["start_ns"]) / 1e9

    def write_log(self):
        while self.freezes:
            self.log["event"].append(self.freezes.pop())
        self.log["alive"] = self.now()
        (self.places.records / "faults.new").write_text(json.dumps(self.log))
        (self.places.records / "faults.new").replace(self.places.records / "faults.json")

    def wipe_memory(self, guest):
        """The machine's boot id stays, so the agent's note of the last boot that had a page must go too."""
        with self.disks.lifted(state := self.places.file("guest", guest)):
            (state / "last-page").unlink(missing_ok=True)
        files.delete(self.places.file("page_folder", guest))
        self.places.file("page_folder", guest).mkdir(parents=True, exist_ok=True)
        # A real guest's region would name another boot than the new agent's.
        with suppress(FileNotFoundError), self.places.file("region", guest).open("r+b") as region:
            if len(os.pread(region.fileno(), 8, CLAIMS_BOOT)) == 8:
                os.pwrite(region.fileno(), bytes(8), CLAIMS_BOOT)

    def mark(self, event, guests):
        """The guests whose marks were acknowledged. The tool is of the daemon's release."""
        shift_s, marked = event.get("shift_s"), guests * event.get("tools", 1)
        tool = ["unshare", "--time", f"--monotonic={shift_s}", f"--boottime={shift_s}"] if shift_s else []
        tool.append(self.host.command[len(UNPRIVILEGED)].with_name("cotime"))
        # Each call looks through every process of the machine, so hundreds would take minutes.
        calls = [("--all", guests)] if event.get("all") else [(str(guest), [guest]) for guest in marked]
        marks = [[*tool, "mark", name, "--regions", self.places.regions] for name, _ in calls]
        with open(self.places.records / "marks.log", "a") as log:
            marking = [subprocess.Popen(mark, stdout=log, stderr=log) for mark in marks]
        undated = [guest for guest in guests if event.get("vmclock") and self.setups[guest][1].get("vmclock")]
        for guest in undated:
            files.raise_vmclock(self.places.file("vmclock", guest))
        acknowledged = [who for (_, who), process in zip(calls, marking) if process.wait() == 0]
        return sorted(set(undated).union(*acknowledged))

    def alarm(self, event, change):
        """The daemon's sleep hook, with no suspend. Settings of its own keep it from any other daemon."""
        self.alarms += change
        settings = self.places.records / "hook.toml"
        settings.write_text(f"regions = {json.dumps(str(self.places.regions))}\n")
        if change > 0 or not self.alarms:
            hook = [self.host.command[len(UNPRIVILEGED)], "--config", settings, "--sleep-hook"]
            with open(self.places.records / "marks.log", "a") as log:
                code = subprocess.call([*hook, "pre" if change > 0 else "post"], stdout=log, stderr=log)
            event["landed"] |= {"held": self.now()} if change > 0 and code == 0 else {}

    def prepare_launch(self, event, guests):
        """What a killed program finds changed at its next launch."""
        for guest in guests if "settings" in event else []:
            fixed, setup = self.setups[guest]
            self.agents[guest].command[fixed:] = agent_flags(setup | event["settings"])
        if event.get("new_timescale"):
            with self.disks.lifted(state := self.places.file("host", None)):
                for folder in (state, self.places.regions):
                    files.delete(folder / "timescale")

    def guests_of(self, event):
        return [guest for guest in range(len(self.agents)) if selects(event, guest)]

    def targets(self, event, guests):
        if event["process"] == "host":
            return [self.host]
        kinds = [self.applications, self.agents] if event["process"] == "guest" else [self.agents]
        return [programs[guest] for programs in kinds for guest in guests]

    def signal(self, event, guests, change):
        targets = self.targets(event, guests)
        for program in targets:
            program.off += change * (event["kind"] == "kill")
            program.stopped += change * (event["kind"] != "kill")
        follow(targets)
        if change > 0:
            self.prepare_launch(event, guests)
        for guest in guests if change > 0 and (event["kind"], event["process"]) == ("kill", "guest") else []:
            self.wipe_memory(guest)

    def swap(self, event, guests):
        """As a package's script restarts a unit. One that is not running must wait for its next launch."""
        targets = self.targets(event, guests)
        self.install(targets, event["release"])
        if any(program.stopped or program.off for program in targets):
            event["landed"]["kind"] = "install"
        else:
            restart(targets, signal.SIGTERM)

    def paths_of(self, event):
        what = event.get("what") or event["side"]
        return {self.places.file(what, guest) for guest in self.guests_of(event)}

    def take_copies(self, event):
        event["copies"] = {}
        for path in self.paths_of(event):
            with self.disks.lifted(path):
                event["copies"][path] = files.contents(path)

    def harm(self, event, copies):
        ways = {"replace": files.replace, "remount": files.remount}
        for path in self.paths_of(event):
            with self.disks.lifted(path):
                if copies.get(path):
                    files.put_back(path, copies[path], in_place=event["kind"] == "truncate")
                elif event["kind"] == "truncate":
                    files.truncate(path, event.get("share", 0))
                else:
                    ways.get(event["kind"], files.delete)(path)

    def deal(self, event, change):
        kind, guests, copies = event["kind"], self.guests_of(event), event.pop("copies", {})
        if change > 0:
            event["landed"] = {**event, "at": self.now(), "until": self.log["seconds"]}
            self.log["event"].append(event["landed"])
            self.write_log()
        elif event.get("mark") or kind == "mark":
            event["landed"]["marked"] = self.mark(event, guests)
        if kind in ("kill", "hang", "pause"):
            self.signal(event, guests, change)
        elif kind == "swap" and change > 0:
            self.swap(event, guests)
        elif kind == "alarm":
            event["landed"] |= {"lifting": self.now()} if change < 0 else {}
            self.alarm(event, change)
        elif event.get("fault") == "hung":
            (self.hung.append if change > 0 else self.hung.remove)(self.paths_of(event))
            self.disks.keep(set().union(*self.hung))
        elif kind in ("disk", *LOSSES) and change > 0:
            self.harm(event, copies)
        elif kind == "full":
            (self.full.append if change > 0 else self.full.remove)(event["what"])
            (files.fill if event["what"] in self.full else files.delete)(self.places.filler(event["what"]))
            if change > 0:
                event["landed"]["pageless"] = [n for n in guests if not self.places.file("page", n).exists()]
        if change < 0:  # The last of many programs is launched well after the first.
            event["landed"]["until"] = self.now()

    def supervise(self, program):
        """Starts a program that has ended again, as its unit would."""
        if program.pid and (code := program.exit_code()) is not None:
            if code in REFUSED and program not in self.applications:
                launched = (program.launched_ns - self.log["start_ns"]) / 1e9
                self.log["refusals"].append((launched, self.now(), code, program.guest))
            else:
                self.log["crashes"].append((self.now(), f"{program.log} ended with {code}"))
            restart([program])
        elif program.pid and program not in self.applications:
            self.log["looks_at_cores"] += 1
            if program.strays():
                self.log["strays"].setdefault(str(program.log), self.now())

    def wait_until(self, moment):
        """Meanwhile notes crashes, and what is done to the whole machine from outside."""
        while (before := self.now()) < moment:
            time.sleep(min(moment - before, max(0.1, len(self.programs) / 1000)))
            for program in self.programs:
                self.supervise(program)
            for what in self.full:
                files.fill(self.places.filler(what))
            (looked, wall), self.wall = self.wall, (self.now(), time.time() - self.now())
            if abs(self.wall[1] - wall) > 0.5:
                self.log["event"].append({"kind": "wall_step", "at": looked, "until": self.now()})
            self.write_log()

    def note_freezes(self, ended):
        """A thread that does nothing else, so that a busy host is never taken for a frozen one."""
        looked = self.now()
        while not ended.wait(0.05):
            before, looked = looked, self.now()
            if looked - before > 2:
                self.freezes.append({"kind": "pause", "what": "machine", "at": before, "until": looked})

    def boot(self, events):
        if (self.places.records / "faults.json").exists():
            self.log = json.loads((self.places.records / "faults.json").read_text())
            for event in self.log["event"]:
                event["until"] = min(event["until"], self.now())
        for event in events:
            if event["kind"] == "swap" and event["at"] <= self.now():
                self.install(self.targets(event, self.guests_of(event)), event["release"])
        outage = {"kind": "power_loss", "at": self.log["alive"]}
        files.delete(self.places.memory)
        files.delete(self.places.filler("disks"))
        for guest in range(len(self.agents)):
            self.wipe_memory(guest)
            files.make_vmclock(self.places.file("vmclock", guest))
        self.places.regions.parent.mkdir()
        follow(self.programs)
        follow(self.loops)
        self.log["event"].append({**outage, "until": self.now()})
        self.wall = (self.now(), time.time() - self.now())
        self.write_log()

    def run(self, events):
        ended = threading.Event()
        try:
            carries_on = (self.places.records / "faults.json").exists()
            self.boot(events)
            threading.Thread(target=self.note_freezes, args=[ended]).start()
            events = [dict(event) for event in events if event["at"] > self.now() or not carries_on]
            edges = [(event["at"], 1, event) for event in events]
            edges += [(event["until"], -1, event) for event in events]
            edges += [(event["at"] - event["stale_s"], 0, event) for event in events if "stale_s" in event]
            for moment, change, event in sorted(edges, key=lambda edge: edge[0]):
                self.wait_until(moment)
                if change:
                    self.deal(event, change)
                else:
                    self.take_copies(event)
            if self.services:  # On the largest host, the last fault may have landed late.
                self.log["seconds"] = max(self.log["seconds"], self.now() + 4)
            self.wait_until(self.log["seconds"])
            if self.services:
                self.debrief()
            self.write_log()
        finally:
            ended.set()
            self.disks.keep(set())
            for programs in (self.loops + self.applications, [*self.agents, self.host]):
                for program in programs:
                    program.off, program.alone = program.off + 1, False
                    program.sweep()
                follow(programs)
            for each in (*self.sessions, *self.services.values()):
                each.close()
            files.delete(self.places.memory)
            files.delete(self.places.filler("disks"))
