"""A daemon and agents as their units run them: on the real counter, with no injector adding to the cost."""

import ctypes
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from figures import Figure, Outcome
from harness import Rig, json_from, on_cores
from samples import judge_samples

Process = subprocess.Popen[bytes]
SETTLING_S = 6
CPU_WINDOW_S = 6


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


def with_children(processes: list[Process]) -> list[int]:
    """An agent's watchdog is a process of its own."""
    pids = [process.pid for process in processes]
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            parent = int(stat.read_text().rpartition(")")[2].split()[1])
        except OSError:  # It has ended.
            continue
        if parent in pids:
            pids.append(int(stat.parent.name))
    return pids


def memory_mib(process: Process, key: str = "VmHWM") -> float:
    """Resident memory, which counts shared libraries and regions in full. VmHWM is its peak."""
    return int(Path(f"/proc/{process.pid}/status").read_text().split(f"{key}:")[1].split()[0]) / 1024


@contextmanager
def supervisor(path: Path) -> Iterator[None]:
    """Takes the daemon's messages in systemd's place."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as inbox:
        inbox.bind(str(path))

        def drain() -> None:
            while inbox.recv(256):
                pass

        reader = threading.Thread(target=drain)
        reader.start()
        try:
            yield
        finally:
            inbox.sendto(b"", str(path))
            reader.join()


class Host:
    def __init__(self, rig: Rig, stack: ExitStack, guests: int, agent_options: Sequence[str],
                 metrics: str) -> None:
        self.rig = rig
        self.stack = stack
        self.shared = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-", "/dev/shm")))
        self.disk = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-")))
        self.log = stack.enter_context((rig.out / "by-hand.log").open("w"))
        self.agent_options = agent_options
        self.metrics = metrics
        self.clocks = [self.shared / f"clock{guest}" for guest in range(guests)]
        self.readings = self.disk / "readings"
        self.breaches = rig.out / "breaches.log"

        stack.enter_context(supervisor(self.shared / "notify"))
        self.daemon = self.launch_daemon()
        self.agents = [self.launch_agent(guest) for guest in range(guests)]

    def launch(self, program: str, environment: dict[str, str], *options: str | Path) -> Process:
        process = subprocess.Popen(
            [self.rig.prefix / "bin" / program, "--regions", self.shared / "regions", *options],
            stdout=self.log, stderr=self.log, env={**os.environ, **environment})
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def launch_daemon(self) -> Process:
        watched = {"NOTIFY_SOCKET": str(self.shared / "notify"), "WATCHDOG_USEC": "1000000"}
        return self.launch("cotime-host", watched, "--state", self.disk / "host", "--metrics", self.metrics)

    def launch_agent(self, guest: int) -> Process:
        return self.launch("cotime-guest", {"COTIME_WATCHDOG": "1"}, "--name", f"g{guest}",
                           "--identity", f"g{guest}", "--clock", self.clocks[guest],
                           "--state", self.disk / f"g{guest}", *self.agent_options)

    def kill(self, processes: list[Process]) -> None:
        for process in processes:
            process.kill()
            process.wait()

    def revive(self) -> None:
        """Launches again whatever was killed."""
        if self.daemon.returncode is not None:
            self.daemon = self.launch_daemon()
        self.agents = [agent if agent.returncode is None else self.launch_agent(guest)
                       for guest, agent in enumerate(self.agents)]

    def mark_all(self) -> None:
        json_from(self.rig.prefix / "bin/cotime", "mark", "--all", "--regions", self.shared / "regions",
                  "--json")

    def reports(self) -> list[Any]:
        status = json_from(self.rig.prefix / "bin/cotime", "status", "--regions", self.shared / "regions",
                           "--json")
        return [guest for guest in status["guests"] if "rounds" in guest]

    @contextmanager
    def sampled(self) -> Iterator[None]:
        """Every guest's clock is read meanwhile, between two reads of the reference."""
        with self.readings.open("w") as readings, self.breaches.open("w") as breaches, subprocess.Popen(
                [self.rig.prefix / "bench/peers_sampler", *self.clocks],
                stdout=readings, stderr=breaches) as sampler:
            try:
                yield
                if any(process.poll() is not None for process in (sampler, self.daemon, *self.agents)):
                    raise ChildProcessError(f"a program ended early; see {self.log.name}")
            finally:
                sampler.kill()

    def judge(self) -> Outcome:
        with self.readings.open() as lines:
            return judge_samples(lines, self.breaches.read_text().splitlines(), len(self.agents))

    def memory(self) -> list[Figure]:
        return [Figure("daemon's peak memory", memory_mib(self.daemon), "MiB"),
                Figure("largest agent's peak memory", max(map(memory_mib, self.agents)), "MiB")]


@contextmanager
def running_host(rig: Rig, guests: int, agent_options: Sequence[str] = (),
                 metrics: str = "off") -> Iterator[Host]:
    with ExitStack() as stack:
        host = Host(rig, stack, guests, agent_options, metrics)
        time.sleep(2 + guests / 250)
        yield host


def cost(rig: Rig, guests: int, cores: int | None = None, agent_options: Sequence[str] = (),
         target: float | None = None) -> Outcome:
    """The clocks are read only afterwards, since a core that a reader keeps awake is cheaper to wake."""
    with on_cores(cores or len(os.sched_getaffinity(0))), running_host(rig, guests, agent_options) as host:
        time.sleep(SETTLING_S)
        pids = [host.daemon.pid, *with_children(host.agents)]
        rounds = sum(guest["rounds"] for guest in host.reports())
        start, before = time.monotonic(), [*map(cpu_seconds, pids)]
        time.sleep(CPU_WINDOW_S)
        after, seconds = [*map(cpu_seconds, pids)], time.monotonic() - start
        daemon, *agents = (100 * (late - early) / seconds for early, late in zip(before, after))
        rate = (sum(guest["rounds"] for guest in host.reports()) - rounds) / guests / seconds
        with host.sampled():
            time.sleep(3)
        return Outcome([Figure("CPU in all, of one core", daemon + sum(agents), "%", target),
                        Figure("the daemon's part", daemon, "%"), Figure("a guest's rounds", rate, "Hz"),
                        *host.memory()]) + host.judge()
