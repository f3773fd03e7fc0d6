"""A real-time loop on each of some cores, and who holds the loops up."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from by_hand import Host, end_sessions
from figures import Figure, spoken
from scheduling import confined
from watch import now

PRIORITY = 50
LOST_CYCLE_US = 20
MOST_HOLD_UP_US = 50


class Loop(NamedTuple):
    core: int
    hz: int
    busy_percent: int  # Of each period.
    phase_ns: int


class HoldUp(NamedTuple):
    at: float
    cotimes_us: float
    others_us: float  # Interrupts, the hypervisor, a core's way out of idle, and other programs.


def attribute(line: str, cotime: Collection[int]) -> HoldUp:
    """If a program of cotime's had the core, then all is cotime's that no other program's turn explains."""
    at, length, *words = line.split()
    turns = [tuple(map(int, word.split(":"))) for word in words]
    others = sum(took for pid, took in turns if pid not in cotime)
    ours = max(0, int(length) - others) if any(pid in cotime for pid, _ in turns) else 0
    return HoldUp(int(at) / 1e9, ours / 1e3, (int(length) - ours) / 1e3)


class Controllers:
    def __init__(self, host: Host, loops: Sequence[Loop], clocks: Sequence[Sequence[object]] = ()) -> None:
        """`clocks` has each loop's further arguments, if they are to use cotime."""
        self.logs = [host.shared / f"held-up-{loop.core}" for loop in loops]
        self.breaches = host.rig.out / "controller-breaches.log"
        self.breaches.write_text("")
        self.processes = [
            host.launch([*confined([loop.core], real_time=True), "sh", "-c",
                         'log=$0 breaches=$1; shift; exec "$@" >"$log" 2>>"$breaches"', log, self.breaches,
                         "chrt", "--fifo", str(PRIORITY), *host.rig.tool("bench_controller"),
                         *map(str, (*loop[1:], *clock))], {})
            for loop, log, clock in zip(loops, self.logs, clocks or [()] * len(loops))]
        self.started = now()

    def problems(self) -> list[str]:
        said = self.breaches.read_text().splitlines()
        dead = sum(process.poll() is not None for process in self.processes)
        return [f"{dead} controllers ended; {len(said)} complaints: {said[:1]}"] if dead or said else []

    def end(self) -> None:
        end_sessions(self.processes)

    def hold_ups(self, start: float, end: float, cotime: Collection[int] = ()) -> list[list[HoldUp]]:
        """For each loop."""
        return [[each for line in log.read_text().split("\n")[:-1]
                 if start <= (each := attribute(line, cotime)).at < end] for log in self.logs]

    def figures(self, booted: float, end: float, cotime: Collection[int]) -> list[Figure]:
        """The floor is from before the boot, when only the machine and the harness could hold them up."""
        floor = [each.others_us for loop in self.hold_ups(self.started, booted) for each in loop]
        held = sorted(each.cotimes_us for loop in self.hold_ups(booted, end, cotime) for each in loop
                      if each.cotimes_us)
        floor_rate, rate = (sum(each > MOST_HOLD_UP_US for each in lengths) / seconds / len(self.logs)
                            for lengths, seconds in ((floor, booted - self.started), (held, end - booted)))
        return [Figure(f"cotime's hold-ups of a loop, over {MOST_HOLD_UP_US} us", rate, "/s", 0,
                       f"the machine's own: {spoken(floor_rate)}", column="held"),
                Figure("the longest", max(held, default=0), "us", MOST_HOLD_UP_US,
                       f"the machine's own: {spoken(max(floor, default=0))}", column="longest"),
                Figure("the median of those over 10 us", held[len(held) // 2] if held else 0, "us",
                       column="median")]
