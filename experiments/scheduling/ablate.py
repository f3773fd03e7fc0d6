#!/usr/bin/env python3
"""Switches off each scheduling mechanism in turn, and runs the real programs under loads that it should help.

    patch -p1 < experiments/scheduling/switches.patch && scripts/build build
    experiments/scheduling/ablate.py build [cores|cost|crowd|overload|paths]...

The patch fits the commit that last changed it. This needs 32 idle cores, and about four minutes.
`cost` and `crowd` run without the patch too.
"""

import json
import os
import queue
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

PREFIX = Path(sys.argv[1]).resolve()
SCENARIOS = Path(__file__).parents[2] / "scenarios"
Process = subprocess.Popen[bytes]


@dataclass(frozen=True)
class Load:
    cores: int
    guests: int = 24
    busy: int = 0  # Endless loops beside them.
    oscillator: str = "own"  # So 128 rounds a second.
    tied: bool = False  # Each guest and each loop may use one core only.
    settle_s: float = 3
    restart: bool = False  # The daemon is dead for half a second.


def environment(switch: str) -> dict[str, str]:
    return os.environ | {"COTIME_OFF": switch, "COTIME_WATCHDOG": "1"}


def on(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def threads_of(process: Process) -> Iterator[Path]:
    """With those of its watchdog."""
    children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
    for pid in [process.pid, *children]:
        yield from Path(f"/proc/{pid}/task").iterdir()


def cpu_seconds(daemon: list[Process], agents: list[Process]) -> list[float]:
    """Of the daemon's timing thread, of the agents' ones, and of all other threads."""
    spent = [0.0, 0.0, 0.0]
    for kind, processes in enumerate([daemon, agents]):
        for thread in (task for process in processes for task in threads_of(process)):
            with suppress(OSError):
                timing = "timing" in (thread / "comm").read_text()
                spent[kind if timing else 2] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    return spent


@contextmanager
def launcher(switch: str) -> Iterator[Callable[..., Process]]:
    with ExitStack() as stack:
        def launch(*command: str | Path) -> Process:
            process = subprocess.Popen(command, env=environment(switch), stdout=subprocess.DEVNULL,
                                       stderr=subprocess.DEVNULL)
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process
        yield launch


def by_hand(load: Load, switch: str, cores: list[int]) -> str:
    """CPU in percent / the worst guest's exchanges a second / dropouts ! guests left outside SYNCED."""
    with tempfile.TemporaryDirectory("", "cotime-", "/dev/shm") as name, launcher(switch) as launch:
        folder = Path(name)
        regions = ["--regions", f"{name}/regions"]

        def place(index: int) -> list[str]:
            return on([cores[index % len(cores)]] if load.tied else cores)

        def launch_daemon() -> Process:
            return launch(*on(cores), PREFIX / "bin/cotime-host", *regions, "--state", folder,
                          "--metrics", "off")

        def look() -> list[Any]:
            status = subprocess.run([*on(cores), PREFIX / "bin/cotime", "status", *regions, "--json"],
                                    capture_output=True)
            return [guest for guest in json.loads(status.stdout)["guests"] if "paths" in guest]

        def exchanges(guest: Any) -> int:
            return sum(path["exchanges"] for path in guest["paths"].values())

        for loop in range(load.busy):
            launch(*place(loop), "sh", "-c", "while :; do :; done")
        daemon = launch_daemon()
        agents = [launch(*place(guest), PREFIX / "bin/cotime-guest", *regions, "--name", f"g{guest}",
                         "--clock", folder / f"clock{guest}", "--state", folder / f"g{guest}",
                         "--oscillator", load.oscillator) for guest in range(load.guests)]
        time.sleep(load.settle_s + load.guests / 250)
        before = {guest["name"]: exchanges(guest) for guest in look()}
        start, spent = time.monotonic(), cpu_seconds([] if load.restart else [daemon], agents)
        if load.restart:
            daemon.kill()
            time.sleep(0.5)
            daemon = launch_daemon()
        time.sleep(5)
        seconds = time.monotonic() - start
        cpu = [100 * (now - then) / seconds for now, then in zip(cpu_seconds([daemon], agents), spent)]
        parts = "({:.1f}+{:.1f}+{:.1f})".format(*cpu) if load.oscillator == "auto" else ""
        guests = look()
        fewest = min(exchanges(guest) - before.get(guest["name"], 0) for guest in guests)
        rate = fewest / (time.monotonic() - start)
        outside = load.guests - sum(guest["status"] == "SYNCED" for guest in guests)
        dropouts = sum(guest["dropouts"] for guest in guests)
        return f"{sum(cpu):.3g}{parts}/{rate:.0f}/{dropouts}" + (f"!{outside}" if outside else "")


def simulated(text: str, busy: int, switch: str, cores: list[int]) -> str:
    """p99 error / worst error / dropouts / milliseconds to SYNCED again, and ! if a promise broke."""
    with tempfile.TemporaryDirectory() as name, launcher(switch) as launch:
        scenario = Path(name) / "scenario.toml"
        scenario.write_text(text)
        for _ in range(busy):
            launch(*on(cores), "sh", "-c", "while :; do :; done")
        broke = launch(*on(cores), PREFIX / "bin/cotime", "sim", scenario, "--out", name).wait()
        worst = json.loads((Path(name) / "report.json").read_text())["worst"]
    keys = ("error_p99_ns", "error_worst_ns", "dropouts", "recovery_ns")
    *figures, recovery = (worst.get(key, {"value": 0})["value"] for key in keys)
    return "/".join(map(str, [*figures, recovery // 10**6])) + "!" * broke


def compare(title: str, width: int, switches: str, measure: Callable[[str, list[int]], str]) -> None:
    """Runs side by side, each on `width` cores of its own."""
    cores = sorted(os.sched_getaffinity(0))
    free: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cores) - width + 1, width):
        free.put(cores[first:first + width])

    def run(switch: str) -> str:
        taken = free.get()
        try:
            return f"{switch} {measure(switch, taken)}"
        finally:
            free.put(taken)

    with ThreadPoolExecutor(free.qsize()) as pool:
        print(f"{title}:", ", ".join(pool.map(run, ["none", *switches.split()])), flush=True)


def compare_by_hand(title: str, load: Load, switches: str) -> None:
    compare(title, load.cores, switches, lambda switch, cores: by_hand(load, switch, cores))


def sharing_cores() -> None:
    switches = "guest_moves daemon_moves keep_core forgive give_way long_wait naps other_place"
    compare_by_hand("2 cores", Load(2), f"{switches} adjacent")
    compare_by_hand("2 busy", Load(2, busy=3), f"{switches} adjacent")
    compare_by_hand("tied", Load(2, guests=2, busy=2, tied=True), switches)


def cost() -> None:
    settled = partial(Load, oscillator="auto", settle_s=4)
    compare_by_hand("settled 32", settled(32), "")
    compare_by_hand("settled 4", settled(4), "keep_core adjacent")
    compare_by_hand("settled 2", settled(2), "")
    compare_by_hand("settled 4, busy", settled(4, busy=4), "long_wait naps make_up")
    compare_by_hand("settled 256", settled(32, guests=256), "")


def crowd() -> None:
    text = (SCENARIOS / "crowd.toml").read_text()
    shared = text.replace("[[group]]", "[[group]]\noscillator = 'shared'\nsync_hz = 'auto'")
    slow = text.replace("guests = 256", "guests = 144") + "[[group]]\nguests = '0-15'\nsync_hz = 16\n"
    for title, scenario in {"128 Hz": text, "auto": shared, "16 Hz": slow}.items():
        compare(f"resume, {title}", 32, "", partial(simulated, scenario, 32))


def overload() -> None:
    compare_by_hand("restart", Load(8, guests=256, restart=True), "liveness adjacent give_way")
    compare_by_hand("1024", Load(32, guests=1024), "rate_limit")


def paths() -> None:
    flood = (SCENARIOS / "isolation/flood.toml").read_text()
    compare("flood", 8, "none lanes_first lanes_first", partial(simulated, flood, 0))
    held = "seconds = 5\nguests = 4\n[[event]]\nkind = 'delay'\ndirection = 'to_host'\nwhere = 'queue'\n"
    compare("300 us of queue", 8, "patience", partial(simulated, held + "at = 1.5\nns = 300000", 0))


def main() -> None:
    parts = {"cores": sharing_cores, "cost": cost, "crowd": crowd, "overload": overload, "paths": paths}
    for name in sys.argv[2:] or parts:
        parts[name]()


if __name__ == "__main__":
    main()
