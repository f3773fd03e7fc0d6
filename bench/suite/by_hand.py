"""A daemon and agents as an operator runs them: on the real counter, with no injector adding to the cost."""

import ctypes
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from figures import Figure, Outcome, spoken
from rig import SOURCE, Rig, Variant, json_from
from samples import judge_samples

Process = subprocess.Popen[bytes]


def cpu_seconds(process: Process) -> float:
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(process.pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


def memory_mib(process: Process, key: str = "VmHWM") -> float:
    """Resident memory, which counts shared libraries and regions in full. VmHWM is its peak."""
    return int(Path(f"/proc/{process.pid}/status").read_text().split(f"{key}:")[1].split()[0]) / 1024


def flag(name: str, value: str | None) -> list[str]:
    return [name, value] if value else []


class Host:
    """If `pinned`, the daemon has the last core to itself, as in the simulator."""

    def __init__(self, rig: Rig, stack: ExitStack, guests: int, variant: Variant, metrics: str,
                 pinned: bool) -> None:
        self.rig = rig
        self.stack = stack
        self.shared = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-", "/dev/shm")))
        self.disk = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-")))
        self.log = stack.enter_context((rig.out / "by-hand.log").open("w"))
        self.variant = variant
        self.killed: list[Process] = []
        self.clocks = [self.shared / f"clock{guest}" for guest in range(guests)]

        cores = os.sched_getaffinity(0)
        if pinned:
            stack.callback(os.sched_setaffinity, 0, cores)
            os.sched_setaffinity(0, cores - {max(cores)})
        self.daemon = self.launch("cotime-host", "--state", self.disk / "host", "--metrics", metrics,
                                  f"--cpu={max(cores) if pinned else -1}", *flag("--mode", variant.host_mode))
        self.agents = [self.launch_agent(guest) for guest in range(guests)]

    def launch(self, program: str, *options: str | Path) -> Process:
        process = subprocess.Popen(
            [self.rig.prefix / "bin" / program, "--regions", self.shared / "regions", *options],
            stdout=self.log, stderr=self.log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def launch_agent(self, guest: int) -> Process:
        return self.launch("cotime-guest", "--name", f"g{guest}", "--identity", f"g{guest}",
                           "--clock", self.clocks[guest], "--state", self.disk / f"g{guest}",
                           *flag("--transport", self.variant.transport),
                           *flag("--max-unchecked-s", self.variant.max_unchecked_s))

    def kill(self, processes: list[Process]) -> None:
        for process in processes:
            process.kill()
        self.killed += processes

    @contextmanager
    def sampled(self) -> Iterator[None]:
        """Every guest's clock is read meanwhile, between two reads of the reference."""
        with (self.disk / "readings").open("w") as readings, subprocess.Popen(
                [self.rig.prefix / "bench/peers_sampler", *self.clocks], stdout=readings) as sampler:
            try:
                yield
            finally:
                sampler.kill()
        if any(process.poll() is not None for process in {self.daemon, *self.agents} - {*self.killed}):
            raise ChildProcessError(f"a program ended early; see {self.log.name}")

    def judge(self) -> Outcome:
        with (self.disk / "readings").open() as lines:
            return judge_samples(lines, len(self.agents))

    def timeouts(self) -> Figure:
        """An agent spins until each of them, so they explain most CPU above the usual."""
        status = json_from(self.rig.prefix / "bin/cotime", "status", "--regions", self.shared / "regions",
                           "--json")
        guests = [guest for guest in status["guests"] if "rounds" in guest]
        timeouts = sum(guest["discards"]["timeout"] for guest in guests)
        return Figure("timeouts in a round", timeouts / max(1, sum(guest["rounds"] for guest in guests)))

    def memory(self) -> list[Figure]:
        return [Figure("daemon's peak memory", memory_mib(self.daemon), "MiB", 64),
                Figure("largest agent's peak memory", max(map(memory_mib, self.agents)), "MiB", 16)]


@contextmanager
def running_host(rig: Rig, guests: int, variant: Variant, metrics: str = "off",
                 pinned: bool = True) -> Iterator[Host]:
    with ExitStack() as stack:
        host = Host(rig, stack, guests, variant, metrics, pinned)
        time.sleep(2 + guests / 250)  # Starting up is not part of the steady cost.
        yield host


def cost(rig: Rig, guests: int, variant: Variant, pinned: bool = True) -> Outcome:
    daemon_target = 10 if variant.host_mode == "windows" else None
    with running_host(rig, guests, variant, pinned=pinned) as host:
        processes = [host.daemon, *host.agents]
        with host.sampled():
            start, before = time.monotonic(), [cpu_seconds(process) for process in processes]
            time.sleep(5)
            seconds = time.monotonic() - start
            daemon, *agents = (100 * (cpu_seconds(process) - earlier) / seconds
                               for process, earlier in zip(processes, before))
        return Outcome([Figure("daemon's CPU, of one core", daemon, "%", daemon_target),
                        Figure("all agents' CPU", sum(agents), "%"),
                        Figure("CPU in all", daemon + sum(agents), "%"),
                        host.timeouts(), *host.memory()]) + host.judge()


def bound_beside_round_trip(rig: Rig, variant: Variant) -> Outcome:
    """Both on one pair of cores and at one time, since a crossing between dies takes four times as long."""
    cores = os.sched_getaffinity(0)
    pair = {min(cores), max(cores)}
    with ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, pair)
        host = stack.enter_context(running_host(rig, 24, variant))
        report = json_from("taskset", "--cpu-list", ",".join(map(str, pair)),
                           SOURCE / "build/bench/bench_round_trip", *host.clocks)
    guests: list[dict[str, dict[str, float]]] = report["guests"]
    worst = max(guests, key=lambda guest: guest["ratio"]["p50"])
    trip = report["two_lines_ns"]
    beside = (f"bound {spoken(worst['bound_ns']['p50'])} ns; round trip {spoken(trip['p50'])} "
              f"({spoken(trip['p10'])} to {spoken(trip['p90'])}); "
              f"on one shared line {spoken(report['one_line_ns']['p50'])}")
    figure = Figure("bound over half the round trip, median", worst["ratio"]["p50"], "", 1.25, beside)
    return Outcome([figure], raw={"round_trip": report})
