"""A daemon and agents as an operator runs them: on the real counter, with no injector adding to the cost."""

import ctypes
import os
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from figures import Figure, Outcome
from rig import Rig, Variant

Process = subprocess.Popen[bytes]
SYNCED = 2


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
    """The daemon has the last core to itself, as in the simulator."""

    def __init__(self, rig: Rig, stack: ExitStack, guests: int, variant: Variant, metrics: str) -> None:
        self.rig = rig
        self.stack = stack
        self.shared = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-", "/dev/shm")))
        self.disk = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-")))
        self.log = stack.enter_context((rig.out / "by-hand.log").open("w"))
        self.variant = variant
        self.clocks = [self.shared / f"clock{guest}" for guest in range(guests)]

        cores = os.sched_getaffinity(0)
        stack.callback(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, cores - {max(cores)})
        self.daemon = self.launch("cotime-host", "--state", self.disk / "host", "--metrics", metrics,
                                  "--cpu", str(max(cores)), *flag("--mode", variant.host_mode))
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
                           *flag("--transport", self.variant.transport))

    @contextmanager
    def sampled(self) -> Iterator[None]:
        """Every guest's clock is read meanwhile, between two reads of the reference."""
        with (self.disk / "readings").open("w") as readings, subprocess.Popen(
                [self.rig.prefix / "bench/peers_sampler", *self.clocks], stdout=readings) as sampler:
            try:
                yield
            finally:
                sampler.kill()
        if any(process.poll() is not None for process in [self.daemon, *self.agents]):
            raise ChildProcessError(f"a program ended early; see {self.log.name}")

    def judge(self) -> Outcome:
        """Breaches are by the near end of each bracket, and errors by the far end."""
        errors: defaultdict[int, Counter[int]] = defaultdict(Counter)
        readings = outside_synced = breaches = 0
        with (self.disk / "readings").open() as lines:
            for line in lines:
                if not line.endswith("\n"):
                    break
                guest, status, error, half_bracket, bound = map(int, line.split())
                readings += 1
                outside_synced += status != SYNCED
                breaches += abs(error) - half_bracket - 1 > bound or (status == SYNCED and bound > 1000)
                if status == SYNCED and half_bracket <= 75:
                    errors[guest][abs(error) + half_bracket] += 1
        ordered = (sorted(counts.elements()) for counts in errors.values())
        p99 = max((values[len(values) * 99 // 100] for values in ordered), default=None)
        broken = [f"by hand, {breaches} of {readings} readings broke their bound"] if breaches else []
        if len(errors) < len(self.agents):
            broken.append(f"by hand, only {len(errors)} of {len(self.agents)} guests were ever SYNCED")
        figures = [Figure("by hand: true error, p99", p99, "ns"),
                   Figure("by hand: readings outside SYNCED", 100 * outside_synced / max(readings, 1), "%")]
        return Outcome(figures, True, broken, {"readings_by_hand": readings})

    def memory(self) -> list[Figure]:
        return [Figure("daemon's peak memory", memory_mib(self.daemon), "MiB", 64),
                Figure("largest agent's peak memory", max(map(memory_mib, self.agents)), "MiB", 16)]


@contextmanager
def running_host(rig: Rig, guests: int, variant: Variant, metrics: str = "off") -> Iterator[Host]:
    with ExitStack() as stack:
        host = Host(rig, stack, guests, variant, metrics)
        time.sleep(2 + guests / 250)  # Starting up is not part of the steady cost.
        yield host


def cost(rig: Rig, guests: int, variant: Variant, daemon_target: float | None = None) -> Outcome:
    with running_host(rig, guests, variant) as host:
        processes = [host.daemon, *host.agents]
        with host.sampled():
            start, before = time.monotonic(), [cpu_seconds(process) for process in processes]
            time.sleep(5)
            seconds = time.monotonic() - start
            daemon, *agents = (100 * (cpu_seconds(process) - earlier) / seconds
                               for process, earlier in zip(processes, before))
        return Outcome([Figure("daemon's CPU, of one core", daemon, "%", daemon_target),
                        Figure("all agents' CPU", sum(agents), "%"),
                        Figure("CPU in all", daemon + sum(agents), "%"), *host.memory()]) + host.judge()
