"""A daemon and agents as their units run them: on the real counter, with no injector adding to the cost."""

import ctypes
import os
import signal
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
from harness import Rig, json_from
from samples import judge_samples

Process = subprocess.Popen[bytes]
TIED = ("setpriv", "--pdeathsig", "KILL")  # To the life of the suite.


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


def with_children(processes: list[Process]) -> list[int]:
    """An agent's watchdog is a process of its own."""
    pids = [process.pid for process in processes]
    parents = set(pids)
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            parent = int(stat.read_text().rpartition(")")[2].split()[1])
        except OSError:  # It has ended.
            continue
        if parent in parents:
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


def end_sessions(processes: Sequence[Process]) -> None:
    """A process needs a core in order to die, so all are killed before any is waited for."""
    for process in processes:
        if process.returncode is None:  # Otherwise its id may be another's by now.
            os.killpg(process.pid, signal.SIGKILL)
    for process in processes:
        process.wait()


def guest_options(rig: Rig, oscillator: str, ring: bool = True) -> list[str]:
    """A process shares the host's oscillator by default. A release without the option knows own ones.

    A VM on the default carrier has no ring.
    """
    usage = subprocess.run([rig.prefix / "bin/cotime-guest", "--help"], capture_output=True, text=True).stdout
    own = oscillator == "own" and "--oscillator" in usage
    return ["--oscillator", "own"] * own + ["--transport", "lane"] * (not ring)


class Gate:
    """Holds launches just before their last exec, so that they start together and no wrapper is timed."""

    def __init__(self, stack: ExitStack) -> None:
        reading, writing = os.pipe()
        self.exit = reading  # A launch's standard input.
        self.ends = [stack.enter_context(open(reading, "rb")), stack.enter_context(open(writing, "wb"))]

    @staticmethod
    def wrapper(outer: Sequence[str] = TIED, first: str = "") -> list[str]:
        return [*outer, "sh", "-c", first + 'read -r _; exec "$@"', "sh"]

    def open(self) -> None:
        for end in self.ends:
            end.close()


class Host:
    daemon: Process
    agents: list[Process]

    def __init__(self, rig: Rig, stack: ExitStack, guests: int, agent_options: Sequence[str],
                 metrics: str) -> None:
        self.rig = rig
        self.stack = stack
        self.shared = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-", "/dev/shm")))
        self.disk = Path(stack.enter_context(tempfile.TemporaryDirectory("", "cotime-bench-")))
        self.log = stack.enter_context((rig.out / "by-hand.log").open("w"))
        self.agent_options = agent_options
        self.metrics = metrics
        self.clocks: list[Path] = []
        for _ in range(guests):
            self.add_guest()
        self.dead_daemons_cpu_s = 0.0
        self.daemons: list[Process] = []  # Every launch.
        self.sessions: list[Process] = []
        self.readings = self.disk / "readings"
        self.breaches = rig.out / "breaches.log"

        stack.enter_context(supervisor(self.shared / "notify"))
        stack.callback(self.end)

    def end(self) -> None:
        end_sessions(self.sessions)

    def add_guest(self) -> int:
        """Each has its own folders, as a VM does. On a full host they would queue for a shared one's lock."""
        guest = len(self.clocks)
        self.clocks.append(self.shared / f"g{guest}/clock")
        for folder in (self.shared, self.disk):
            (folder / f"g{guest}").mkdir()
        return guest

    def gate(self) -> Gate:
        return Gate(self.stack)

    def launch(self, command: Sequence[str | Path], environment: dict[str, str],
               stdin: int | None = None) -> Process:
        """In a session of its own, which ends with the stack."""
        process = subprocess.Popen(command, stdin=stdin, stdout=self.log, stderr=self.log,
                                   env={**os.environ, **environment}, start_new_session=True)
        self.sessions.append(process)
        return process

    def command(self, program: str, *options: str | Path) -> list[str | Path]:
        return [self.rig.prefix / "bin" / program, "--regions", self.shared / "regions", *options]

    def launch_daemon(self, wrapper: Sequence[str] = TIED, stdin: int | None = None) -> Process:
        watched = {"NOTIFY_SOCKET": str(self.shared / "notify")}
        command = self.command("cotime-host", "--state", self.disk / "host", "--metrics", self.metrics)
        self.daemons.append(self.launch([*wrapper, *command], watched, stdin))
        return self.daemons[-1]

    def restart_daemon(self, wrapper: Sequence[str]) -> None:
        self.dead_daemons_cpu_s += cpu_seconds(self.daemon.pid)
        self.kill([self.daemon])
        self.daemon = self.launch_daemon(wrapper)

    def pids(self) -> set[int]:
        """Of cotime's programs, dead daemons included."""
        return set(with_children([*self.daemons, *self.agents]))

    def launch_agent(self, guest: int, wrapper: Sequence[str] = TIED, stdin: int | None = None) -> Process:
        command = self.command("cotime-guest", "--name", f"g{guest}", "--identity", f"g{guest}", "--clock",
                               self.clocks[guest], "--state", self.disk / f"g{guest}", *self.agent_options)
        return self.launch([*wrapper, *command], {"COTIME_WATCHDOG": "1"}, stdin)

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

    def deaths(self) -> Outcome:
        """It does not reap them, so that their sessions can still be ended."""
        dead = sum(os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is not None
                   for process in (self.daemon, *self.agents))
        return Outcome(broken=[f"{dead} programs ended early; see {self.log.name}"] if dead else [])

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
                if sampler.poll() is not None or self.deaths().broken:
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
        host.daemon = host.launch_daemon()
        host.agents = [host.launch_agent(guest) for guest in range(guests)]
        time.sleep(2 + guests / 250)
        yield host
