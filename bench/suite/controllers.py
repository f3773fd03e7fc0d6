"""A real-time loop on each core of a host, and how long other threads hold the loops up."""

from collections.abc import Sequence

from by_hand import Host
from figures import Figure, spoken
from scheduling import confined

BUSY_US = 900  # Of each millisecond.
PRIORITY = 50
MOST_HOLD_UP_US = 50


class Controllers:
    def __init__(self, host: Host, cores: Sequence[int], phases_us: Sequence[int]) -> None:
        self.logs = [host.shared / f"held-up-{core}" for core in cores]
        self.processes = [
            host.launch([*confined([core], real_time=True), "sh", "-c", 'exec "$@" >"$0"', log,
                         "chrt", "--fifo", str(PRIORITY), host.rig.tools / "bench/bench_controller",
                         str(BUSY_US), str(phase)], {})
            for core, phase, log in zip(cores, phases_us, self.logs)]

    def hold_ups_us(self, start: float, end: float) -> list[float]:
        lines = (line.split() for log in self.logs for line in log.read_text().split("\n")[:-1])
        return sorted(int(length) / 1e3 for at, length in lines if start <= int(at) / 1e9 < end)

    def figures(self, start: float, booted: float, end: float) -> list[Figure]:
        """The floor is from before the boot, when only the kernel and the harness could hold them up."""
        floor, held = self.hold_ups_us(start, booted), self.hold_ups_us(booted, end)
        floor_rate, rate = (sum(each > MOST_HOLD_UP_US for each in lengths) / seconds / len(self.logs)
                            for lengths, seconds in ((floor, booted - start), (held, end - booted)))
        return [Figure(f"a controller's hold-ups of over {MOST_HOLD_UP_US} us", rate, "/s", floor_rate,
                       f"{spoken(floor_rate)} without cotime", column="held"),
                Figure("the longest", max(held, default=0), "us", MOST_HOLD_UP_US,
                       f"{spoken(max(floor, default=0))} without cotime", column="longest"),
                Figure("the median of those over 10 us", held[len(held) // 2] if held else 0, "us",
                       column="median")]
