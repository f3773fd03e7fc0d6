"""Hosts with no idle core, and what an idle one costs. Any release can be measured, on its default settings.

Each guest, each loop outside a guest and the daemon is a session, and so a scheduling group.
"""

import os
import shlex
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from by_hand import Host, Process, cpu_seconds, running_host, with_children
from figures import Figure, Outcome
from harness import Rig, on_cores
from watch import now, watching

PATIENCE_S = 8
STEADY_S = 20
PAUSE_S = 0.3
SETTLING_S = 6
# The most that a session can have: 87 times the usual weight, where cotime.slice has 100.
WEIGHTY = ("sh", "-c", 'echo -20 >/proc/self/autogroup && exec "$@"', "sh")


def loop() -> str:
    """It ends with this process, however that ends."""
    return f"while kill -0 {os.getpid()}; do :; done"


def oscillator_options(rig: Rig, oscillator: str) -> list[str]:
    """A process shares the host's oscillator by default. A release without the option knows own ones."""
    usage = subprocess.run([rig.prefix / "bin/cotime-guest", "--help"], capture_output=True, text=True).stdout
    return ["--oscillator", "own"] if oscillator == "own" and "--oscillator" in usage else []


def cpu_over(host: Host, seconds: float, target: float | None) -> list[Figure]:
    pids = [host.daemon.pid, *with_children(host.agents)]
    start, before = now(), [*map(cpu_seconds, pids)]
    time.sleep(seconds)
    after, took = [*map(cpu_seconds, pids)], now() - start
    daemon, *agents = (100 * (late - early) / took for early, late in zip(before, after))
    return [Figure("CPU in all, of one core", daemon + sum(agents), "%", target, column="CPU"),
            Figure("the daemon's part", daemon, "%", column="daemon")]


def wake_ups(process: Process, threads: Callable[[str], bool]) -> int:
    """Of those of its threads whose names are chosen. Threads for disk work come and go."""
    total = 0
    for status in Path(f"/proc/{process.pid}/task").glob("*/status"):
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = dict(line.split(":\t", 1) for line in status.read_text().splitlines())
            total += int(fields["voluntary_ctxt_switches"]) if threads(fields["Name"]) else 0
    return total


def background_wake_ups(host: Host, seconds: float) -> list[Figure]:
    agent = host.agents[0]
    groups: list[tuple[str, int, Process, Callable[[str], bool]]] = [
        ("an agent's rescuer", 2, agent, lambda name: name == "cotime-rescuer"),
        ("its other threads", 2, agent, lambda name: name not in ("cotime-timing", "cotime-rescuer")),
        ("the daemon's", 12, host.daemon, lambda name: name != "cotime-timing")]
    before = [wake_ups(process, threads) for _, _, process, threads in groups]
    time.sleep(seconds)
    return [Figure(f"background wake-ups: {name}", (wake_ups(process, threads) - count) / seconds, "/s", most)
            for (name, most, process, threads), count in zip(groups, before)]


def require(privilege: str, *command: str) -> None:
    if subprocess.run([*command, "true"], start_new_session=True, capture_output=True).returncode:
        raise PermissionError(f"this user may not give {privilege}")


def confined(cores: Sequence[int], real_time: bool = False) -> list[str]:
    """With `real_time` a program keeps the suite's own privilege. Otherwise it has none."""
    capability = "--bounding-set -sys_nice" if os.geteuid() == 0 else ""
    limits = "" if real_time else f"{capability} prlimit --rtprio=0 --nice=0"
    return shlex.split(f"setpriv --pdeathsig KILL {limits} taskset --cpu-list {','.join(map(str, cores))}")


class FullHost(Host):
    """Its loops run at once. The daemon and the agents wait for boot()."""

    def __init__(self, rig: Rig, stack: ExitStack, guests: int, cores: Sequence[int], busy_guests: bool,
                 agent_options: Sequence[str]) -> None:
        super().__init__(rig, stack, guests, agent_options, "off")
        if rig.packaged_weight:
            require("the packaged weight", *WEIGHTY)
        if rig.real_time != "none":
            require("a real-time priority", "chrt", "--fifo", "99")
        self.cores = cores
        gate, self.gate = os.pipe()
        stack.callback(os.close, gate)
        self.agents = []
        for guest in range(guests):
            script = f"({loop()} &); " * busy_guests + 'read -r _; exec "$@"'
            wrapper = confined([cores[guest % len(cores)]] if busy_guests else cores, rig.real_time == "all")
            self.agents.append(self.launch_agent(guest, [*wrapper, "sh", "-c", script, "sh"], gate))
        for core in () if busy_guests else cores:
            self.launch([*confined([core]), "sh", "-c", loop()], {})

    def start_daemon(self) -> float:
        start = now()
        self.daemon = self.launch_daemon([*WEIGHTY * self.rig.packaged_weight,
                                          *confined(self.cores, self.rig.real_time != "none")])
        return start

    def boot(self) -> float:
        start = self.start_daemon()
        os.close(self.gate)
        return start

    def signal_guests(self, number: int) -> None:
        for agent in self.agents:
            os.killpg(agent.pid, number)

    def pause(self) -> tuple[float, float]:
        """Returns when it began, and when the guests resumed."""
        began = now()
        self.signal_guests(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        self.mark_all()
        resumed = now()
        self.signal_guests(signal.SIGCONT)
        return began, resumed


def full_host(rig: Rig, guests: int, cores: int, oscillator: str, synced_in_s: float,
              cpu_target: float | None = None) -> Outcome:
    """Up to 24 guests each hold a loop, and are tied to a core. More roam beside a loop on each core."""
    inherited = sorted(os.sched_getaffinity(0))
    if len(inherited) < cores:
        raise OSError(f"it needs {cores} cores")
    with ExitStack() as stack:
        host = FullHost(rig, stack, guests, inherited[:cores], guests <= 24,
                        oscillator_options(rig, oscillator))
        watch = stack.enter_context(watching(rig, host.clocks, inherited[cores:]))
        stack.enter_context(on_cores(inherited[cores:] or inherited))
        time.sleep(1 + guests / 250)
        boot = watch.wait_until_synced(booted := host.boot(), PATIENCE_S)
        steady = now() if boot is None else booted + boot
        time.sleep(SETTLING_S)
        cpu = cpu_over(host, rig.seconds or STEADY_S, cpu_target)
        availability = watch.availability(steady, now())

        began, resumed = host.pause()
        pause = watch.wait_until_synced(resumed, PATIENCE_S, began)
        # The guests would ride out a restart. The marker makes each of them need the new daemon.
        host.kill([host.daemon])
        began, _ = host.pause()
        restart = watch.wait_until_synced(host.start_daemon(), PATIENCE_S, began)
        checks = watch.outcome(500) + host.deaths()
    times = [Figure(f"last guest SYNCED after a {after}", took, "s", synced_in_s, column=after)
             for after, took in (("boot", boot), ("pause", pause), ("restart", restart))]
    return Outcome(times + availability + cpu) + checks


def idle_host(rig: Rig, guests: int, cores: int | None = None, oscillator: str = "shared",
              target: float | None = None) -> Outcome:
    """The clocks are read only afterwards, since a core that a reader keeps awake is cheaper to wake."""
    with on_cores(sorted(os.sched_getaffinity(0))[:cores]), \
            running_host(rig, guests, oscillator_options(rig, oscillator)) as host:
        time.sleep(SETTLING_S)
        cpu = cpu_over(host, rig.seconds or SETTLING_S, target) + background_wake_ups(host, 3)
        with watching(rig, host.clocks, sorted(os.sched_getaffinity(0))) as watch:
            watch.wait_until_synced(now(), PATIENCE_S)
            start = now()
            time.sleep(3)
            figures = watch.availability(start, now()) + cpu + host.memory()
            return Outcome(figures) + watch.outcome() + host.deaths()
