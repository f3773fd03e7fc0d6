"""The target, scaled to one machine: the cycles that three hosts of 24 guests lose on TAI, to each failure.

Each guest is an agent and an axis, which fires on TAI and stamps on it. Each host has a mock system clock
that a servo steers. The failures come one after another, and each but the last strikes all three hosts at
once. At the last, one host dies and its guests boot on the other two.

No core is isolated, so a cycle counts as lost only if it is not trusted. The row `cycles` counts hold-ups.
"""

import os
import random
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import servo
from by_hand import TIED, Host, Process, guest_options
from figures import Figure, Outcome
from harness import Rig
from scheduling import WEIGHTY, permitted
from watch import now

HOSTS, GUESTS = ("north", "south", "east"), 24
STEERING_LIMIT_PPM = 1
BOOT_S = 6
CYCLES_FOR_A_CORE = 3000  # In a second. An axis runs at 1 kHz, or as fast as this leaves it.
PATIENCE_S = 10


class Tally(NamedTuple):
    """As bench/cell/axis.cpp keeps it."""

    first_whole_ns: int
    cycles: int
    lost: int
    lost_in_stalls: int
    untrusted_ticks: int
    translations: int
    skipped: int


TALLY = struct.Struct(f"{len(Tally._fields)}q")


class CellHost(Host):
    standby: Process | None = None

    def __init__(self, rig: Rig, stack: ExitStack, name: str, agent_options: Sequence[str], hz: int) -> None:
        (rig.out / name).mkdir(exist_ok=True)
        super().__init__(replace(rig, out=rig.out / name), stack, 0, agent_options, "off")
        self.name, self.hz = name, hz
        self.course = self.rig.out / "course"
        self.breach_log = stack.enter_context(self.breaches.open("w"))
        self.agents = []
        self.axes: list[Process] = []
        self.weight = WEIGHTY if permitted(WEIGHTY) else ()

    def launch_server(self, *role: str) -> Process:
        """The daemon or the standby."""
        command = self.command("cotime-host", "--state", self.disk / "host", "--metrics", "off", "--identity",
                               self.name, "--time-source", "off", "--steering-limit-ppm",
                               str(STEERING_LIMIT_PPM), *role)
        mock = ["env", f"LD_PRELOAD={self.rig.tools}/bench/bench_steered_host.so",
                f"STEERED_CLOCK={self.course}"]
        return self.launch([*self.weight, *TIED, *mock, *command],
                           {"NOTIFY_SOCKET": str(self.shared / "notify")})

    def start_daemon(self) -> None:
        self.daemon = self.launch_server()

    def start_standby(self) -> None:
        self.standby = self.launch_server("--standby")

    def boot_guest(self) -> None:
        guest = self.add_guest()
        self.agents.append(self.launch_agent(guest))
        self.tally_file(guest).write_bytes(bytes(TALLY.size))
        arguments = (guest, self.clocks[guest], self.tally_file(guest), self.course, self.hz,
                     random.randrange(10**9))
        with (self.rig.out / f"lost-{guest}.log").open("w") as losses:
            self.axes.append(subprocess.Popen([*TIED, *self.rig.tool("bench_axis"), *map(str, arguments)],
                                              stdout=losses, stderr=self.breach_log, start_new_session=True))
        self.sessions.append(self.axes[-1])

    def tally_file(self, guest: int) -> Path:
        return self.shared / f"tally-{guest}"

    def tallies(self) -> list[Tally]:
        return [Tally(*TALLY.unpack(self.tally_file(guest).read_bytes())) for guest in range(len(self.axes))]

    def problems(self) -> list[str]:
        breaches = self.breaches.read_text().splitlines()
        return [f"{self.name}'s axes saw {len(breaches)} breaches, first {line}" for line in breaches[:1]]

    def ended_early(self) -> list[str]:
        ended = any(each and each.poll() is not None for each in (self.standby, *self.axes))
        return self.deaths().broken + [f"the standby or an axis of {self.name} ended early"] * ended


def end(processes: Sequence[Process | None], how: signal.Signals) -> None:
    for process in filter(None, processes):
        process.send_signal(how)
    for process in filter(None, processes):
        try:
            process.wait(PATIENCE_S)
        except subprocess.TimeoutExpired:
            raise ChildProcessError(f"a daemon or standby outlived {how.name} by {PATIENCE_S} s") from None


def restart_daemons(hosts: list[CellHost], how: signal.Signals, absent_s: float = 0) -> None:
    end([host.daemon for host in hosts], how)
    time.sleep(absent_s)
    for host in hosts:
        host.start_daemon()


def restart_standbys(hosts: list[CellHost], how: signal.Signals) -> None:
    end([host.standby for host in hosts], how)
    for host in hosts:
        if host.standby:
            host.start_standby()


def upgrade(hosts: list[CellHost]) -> None:
    """The packages restart one process after the other."""
    restart_daemons(hosts, signal.SIGTERM)
    time.sleep(1)
    restart_standbys(hosts, signal.SIGTERM)


def hang(hosts: list[CellHost]) -> None:
    """No watchdog ends it."""
    for host in hosts:
        host.daemon.send_signal(signal.SIGSTOP)
    time.sleep(3)
    for host in hosts:
        host.daemon.send_signal(signal.SIGCONT)


def restart_an_agent(hosts: list[CellHost]) -> None:
    for host in hosts:
        host.kill(host.agents[:1])
        host.revive()


def fail_over(hosts: list[CellHost]) -> None:
    hosts.pop().end()
    for guest in range(GUESTS):
        hosts[guest % len(hosts)].boot_guest()


class Failure(NamedTuple):
    name: str
    column: str
    seconds: int  # With the time that its effects may take.
    strike: Callable[[list[CellHost]], None] = lambda hosts: None


GRANDMASTER_LOST_S = 8
FAILURES = (
    Failure("no failure", "none", 4),
    Failure(f"the grandmaster's loss for {GRANDMASTER_LOST_S} s", "grandmaster", GRANDMASTER_LOST_S + 3),
    Failure("the daemons' crash", "crash", 3, lambda hosts: restart_daemons(hosts, signal.SIGKILL)),
    Failure("their upgrade", "upgrade", 4, upgrade),
    Failure("their hang of 3 s", "hang", 6, hang),
    Failure("their absence of 5 s", "absence", 8, lambda hosts: restart_daemons(hosts, signal.SIGKILL, 5)),
    Failure("the standbys' crash", "standby", 2, lambda hosts: restart_standbys(hosts, signal.SIGKILL)),
    Failure("an agent's crash", "agent", 2, restart_an_agent),
    Failure("a host's death", "failover", 6, fail_over))


def total(hosts: Sequence[CellHost]) -> Tally:
    return Tally(*map(sum, zip(*(tally for host in hosts for tally in host.tallies()))))


def steer_clocks(hosts: Sequence[CellHost], start_s: float) -> list[servo.Course]:
    lost_from = BOOT_S + FAILURES[0].seconds
    steps = BOOT_S + sum(failure.seconds for failure in FAILURES) + PATIENCE_S
    # The mock clocks start at the machine's, since the daemon's threads sleep by those.
    machines = time.monotonic_ns() - round(now() * 1e9), time.time_ns() - time.monotonic_ns()
    courses = [servo.steer(random.Random(), round(start_s * 1e9), steps,
                           range(lost_from, lost_from + GRANDMASTER_LOST_S)) for _ in hosts]
    for host, course in zip(hosts, courses):
        course.write(host.course, *machines)
    return courses


def strike_in_turn(hosts: Sequence[CellHost], living: list[CellHost],
                   due_s: float) -> Iterator[tuple[Failure, float, Tally]]:
    """Gives each failure, when it struck, and what the axes did from then until the next."""
    time.sleep(max(due_s - now(), 0))
    before = total(hosts)
    for failure in FAILURES:
        struck = now()
        failure.strike(living)
        due_s += failure.seconds
        time.sleep(max(due_s - now(), 0))
        after = total(hosts)
        yield failure, struck, Tally(*(late - early for early, late in zip(before, after)))
        before = after


def cell(oscillator: str, standby: bool, rig: Rig) -> Outcome:
    usage = subprocess.run([rig.prefix / "bin/cotime-host", "--help"], capture_output=True, text=True).stdout
    if standby and "--standby" not in usage:
        raise FileNotFoundError("this release has no standby")
    hz = min(1000, CYCLES_FOR_A_CORE * len(os.sched_getaffinity(0)) // (len(HOSTS) * GUESTS))

    with ExitStack() as stack:
        hosts = [CellHost(rig, stack, name, guest_options(rig, oscillator, ring=False), hz) for name in HOSTS]
        start_s = now()
        courses = steer_clocks(hosts, start_s)
        for host in hosts:
            host.start_daemon()
            if standby:
                host.start_standby()
            for _ in range(GUESTS):
                host.boot_guest()
        living = hosts.copy()
        results = list(strike_in_turn(hosts, living, start_s + BOOT_S))
        done = Tally(*map(sum, zip(*(tally for _, _, tally in results))))
        first_whole_s = [[tally.first_whole_ns / 1e9 or None for tally in host.tallies()] for host in hosts]
        broken = [problem for host in hosts for problem in host.problems()]
        broken += [problem for host in living for problem in host.ended_early()]

    if not all(each and each < start_s + BOOT_S for host in first_whole_s for each in host[:GUESTS]):
        broken.append(f"an axis had no whole cycle within {BOOT_S} s of the start")
    steered_ppm = max(course.most_steered_ppm() for course in courses)
    if steered_ppm > STEERING_LIMIT_PPM:
        broken.append("a mock servo broke the steering limit")
    newcomers = [each for host in first_whole_s for each in host[GUESTS:] if each]
    failover_s = max(newcomers) - results[-1][1] if len(newcomers) == GUESTS else None
    target = 0 if standby else None
    figures = [
        Figure("cycles lost", done.lost, target=target, beside=f"of {done.cycles:,} at {hz} Hz",
               column="lost"),
        *(Figure(f"... to {failure.name}", tally.lost, target=target,
                 beside=f"{tally.untrusted_ticks:,} of them ticks", column=failure.column)
          for failure, _, tally in results if standby or failure.column != "standby"),
        Figure("of all those, lost as a stall of the axis's own core ended", done.lost_in_stalls,
               column="stalled"),
        Figure("from the host's death to its last axis's first cycle", failover_s, "s", 3, column="back"),
        Figure("cycles run", done.cycles, column="cycles"),
        Figure("ticks skipped, as when a core was taken", done.skipped, column="skipped"),
        Figure("translations checked", done.translations, column="checked"),
        Figure("most that a servo steered in 10 s", steered_ppm, "ppm", beside=f"limit {STEERING_LIMIT_PPM}")]
    return Outcome(figures, checked=True, broken=broken,
                   raw={"struck_at_s": {failure.column: struck for failure, struck, _ in results}})
