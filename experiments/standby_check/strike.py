#!/usr/bin/env python3
"""Records applications' calls while the daemon and its standby are struck at random. check.py judges them."""

import argparse
import json
import math
import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

from host import Host, compile_tools, raw_ns, wait_for

ROLES = ["daemon", "standby"]


class Striker:
    def __init__(self, host: Host, seed: int) -> None:
        self.host = host
        self.random = random.Random(seed)
        self.stopped: set[str] = set()
        self.faults: list[dict[str, Any]] = []

    @contextmanager
    def noted(self, kind: str, **facts: Any) -> Iterator[dict[str, Any]]:
        fault = {"kind": kind, "from": raw_ns(), **facts}
        yield fault
        self.faults.append(fault | {"to": raw_ns()})

    def linger(self, longest: float) -> None:
        """Every order of magnitude from 10 us is as likely."""
        time.sleep(math.exp(self.random.uniform(math.log(1e-5), math.log(longest))))

    @contextmanager
    def away(self, role: str) -> Iterator[None]:
        signal = self.random.choice([SIGKILL, SIGTERM, SIGSTOP, SIGSTOP])
        with self.noted(role, signal=signal.name):
            if signal == SIGSTOP:
                self.host.running[role].send_signal(SIGSTOP)
                self.stopped.add(role)
                yield
                self.stopped.remove(role)
                self.host.running[role].send_signal(SIGCONT)
            else:
                self.host.end(role, signal)
                yield
                if "daemon" in self.stopped:  # A standby is not ready until that one has briefed it.
                    self.host.start(role, seconds=0)
                else:
                    assert self.host.start(role), f"the {role} did not start"

    def one(self) -> None:
        with self.away(self.random.choice(ROLES)):
            self.linger(3)

    def flutter(self) -> None:
        """The two then serve at once, and each is stopped in the midst of that."""
        for _ in range(20):
            role = self.random.choice(ROLES)
            with self.noted(role, signal="SIGSTOP"):
                self.host.running[role].send_signal(SIGSTOP)
                time.sleep(self.random.uniform(0, 0.03))
                self.host.running[role].send_signal(SIGCONT)
            time.sleep(self.random.uniform(0.008, 0.02))

    def amid(self, action: Callable[[], None], most_away: int = 1) -> None:
        roles = self.random.sample(ROLES, self.random.randint(1, most_away))
        with ExitStack() as until_both_are_back, self.away(roles[0]):
            self.linger(0.1)
            if len(roles) == 1:
                action()
            else:
                fault = until_both_are_back.enter_context(self.noted("both"))
                with self.away(roles[1]):
                    self.linger(0.1)
                    action()
                    self.linger(2.5)
                # A new standby serves nobody until a daemon has briefed it.
                if roles[1] == "daemon" or self.faults[-1]["signal"] == "SIGSTOP":
                    fault["watched_from"] = raw_ns()
            self.linger(1)

    def pause(self) -> None:
        guest = self.random.choice(list(self.host.agents))
        processes = [process for name, process in self.host.running.items() if name.split("+")[0] == guest]
        with self.noted("pause", guest=guest):
            for process in processes:
                process.send_signal(SIGSTOP)
            self.linger(0.5)
            assert self.host.tool("mark", guest).returncode == 0
            for process in processes:
                process.send_signal(SIGCONT)

    def save_and_crash(self) -> None:
        guest = self.random.choice(list(self.host.agents))
        saved = self.host.ask("calibration", "save", guest=guest)
        with self.noted("agent", guest=guest, saved=saved) as fault:
            self.host.end(guest)
            self.linger(0.1)
            self.host.spawn(guest, *self.host.agents[guest])
            wait_for(lambda: self.host.tool("calibration", "show", guest=guest).returncode == 0, 1)
            fault["found"] = self.host.ask("calibration", "show", guest=guest)

    def step(self) -> None:
        size = self.random.choice([-1, 1]) * self.random.choice([5_000, 100_000, 20_000_000])
        with self.noted("step", offset=self.host.upsets[0] + size):
            self.host.upsets[0] += size

    def other_settings(self) -> None:
        key, values = self.random.choice([("--reference", {"raw", "tai"}),
                                          ("--steering-limit-ppm", {"1", "2"})])
        with self.noted("settings", key=key):
            self.host.settings[key], = values - {self.host.settings[key]}
            stopped = self.random.random() < 0.7
            if stopped:
                self.host.running["standby"].send_signal(SIGSTOP)
            self.host.end("daemon", self.random.choice([SIGKILL, SIGTERM]))
            assert self.host.start("daemon")
            self.linger(0.5)
            self.host.running["daemon"].send_signal(SIGSTOP)
            self.host.running["standby"].send_signal(SIGCONT)
            self.linger(0.5)
            self.host.running["daemon"].send_signal(SIGCONT)

    def strike(self, everything: bool) -> None:
        mild = [self.one] * 6 + [self.flutter, lambda: self.amid(self.pause),
                                 lambda: self.amid(self.save_and_crash)]
        harsh = [lambda: self.amid(lambda: None, 2), lambda: self.amid(self.step, 2),
                 lambda: self.amid(self.step),
                 lambda: self.amid(self.pause, 2), self.other_settings]
        action = self.random.choice(mild + harsh * everything)
        action()
        if action in harsh:
            wait_for(lambda: self.host.ask("status")["standby"]["state"] == "ready")
            wait_for(self.host.is_synced, 4)
        time.sleep(self.random.uniform(0.02, 0.2))


def run(host: Host, given: argparse.Namespace) -> None:
    host.settings["--reference"] = given.reference
    for core in os.sched_getaffinity(0):
        host.spawn(f"stalls-{core}", "taskset", "-c", str(core), "chrt", "-f", "99", given.tools / "recorder",
                   "--stalls", host.folder / f"{core}.stalls", LD_LIBRARY_PATH=given.build / "lib")
        host.spawn(f"load-{core}", "sh", "-c", "while :; do :; done")
    assert host.start("daemon") and host.start("standby")
    releases = {"new": given.build, "old": given.old}
    for release, build in releases.items():
        for oscillator in ["own", "auto"]:
            host.boot(f"{release}-{oscillator}", oscillator, build)
    assert wait_for(host.is_synced, 20)
    time.sleep(2)
    for guest in host.agents:
        for release, build in releases.items():
            host.spawn(f"{guest}+{release}", given.tools / "recorder", host.clock(guest),
                       host.folder / f"{guest}+{release}.calls", LD_LIBRARY_PATH=build / "lib")
    striker = Striker(host, given.seed)
    end = time.monotonic() + given.seconds
    while time.monotonic() < end:
        striker.strike(given.everything)
    time.sleep(1.5)
    (host.folder / "faults.json").write_text(json.dumps(striker.faults))
    for name, process in list(host.running.items()):
        assert process.poll() is None, f"{name} ended by itself"
    for name in [name for name in host.running if "+" in name or name.startswith("stalls")]:
        host.end(name, SIGTERM)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("old", type=Path, help="a build of the last release")
    parser.add_argument("tools", type=Path, help="a folder for the recorder and the mock clock")
    parser.add_argument("record", type=Path, help="a new folder, in /dev/shm")
    parser.add_argument("--reference", choices=["raw", "tai"], default="raw")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--everything", action="store_true",
                        help="also both at once, steps, and other settings")
    given = parser.parse_args()
    if not (given.tools / "recorder").exists():
        compile_tools(given.build, given.tools)
    with Host(given.build, given.tools, given.record) as host:
        run(host, given)


if __name__ == "__main__":
    main()
