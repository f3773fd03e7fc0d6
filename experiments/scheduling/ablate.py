#!/usr/bin/env python3
"""Switches off each scheduling mechanism in turn, and runs the real programs under loads that it should help.

    patch -p1 < experiments/scheduling/switches.patch && scripts/build build
    experiments/scheduling/ablate.py build

The patch fits the commit that last changed it. This needs 32 idle cores, and about three minutes.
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
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

PREFIX = Path(sys.argv[1]).resolve()
FERROWIND = Path(__file__).parents[2] / "scenarios/ferrowind.toml"
Process = subprocess.Popen[bytes]


@dataclass(frozen=True)
class Load:
    cores: int
    guests: int = 24
    busy: int = 0  # Endless loops beside them.
    oscillator: str = "own"  # So 128 rounds a second.
    tied: bool = False  # Each guest and each loop may use one core only.
    restart: bool = False  # The daemon is dead for half a second.


def environment(switch: str) -> dict[str, str]:
    return os.environ | {"COTIME_OFF": switch}


def on(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def cpu_seconds(processes: list[Process]) -> float:
    return sum(int(file.read_text().split()[0]) for process in processes
               for file in Path(f"/proc/{process.pid}/task").glob("*/schedstat")) / 1e9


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
        time.sleep(3 + load.guests / 250)
        before = {guest["name"]: exchanges(guest) for guest in look()}
        start, spent = time.monotonic(), cpu_seconds(agents if load.restart else [daemon, *agents])
        if load.restart:
            daemon.kill()
            time.sleep(0.5)
            daemon = launch_daemon()
        time.sleep(5)
        cpu = 100 * (cpu_seconds([daemon, *agents]) - spent) / (time.monotonic() - start)
        guests = look()
        fewest = min(exchanges(guest) - before.get(guest["name"], 0) for guest in guests)
        rate = fewest / (time.monotonic() - start)
        outside = load.guests - sum(guest["status"] == "SYNCED" for guest in guests)
        dropouts = sum(guest["dropouts"] for guest in guests)
        return f"{cpu:.3g}/{rate:.0f}/{dropouts}" + (f"!{outside}" if outside else "")


def saturated_ring(transport: str, switch: str, cores: list[int]) -> str:
    """The first 16 s of the reference scenario: p99 error / worst error / dropouts."""
    text = FERROWIND.read_text().split('[[event]]\nkind = "pause"')[0]
    with tempfile.TemporaryDirectory() as name:
        scenario = Path(name) / "ring.toml"
        scenario.write_text(text.replace("seconds = 50", f"seconds = 16\ntransport = '{transport}'"))
        subprocess.run([*on(cores), PREFIX / "bin/cotime", "sim", scenario, "--out", name],
                       env=environment(switch), capture_output=True)
        worst = json.loads((Path(name) / "report.json").read_text())["worst"]
    return "/".join(str(worst[key]["value"]) for key in ("error_p99_ns", "error_worst_ns", "dropouts"))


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


def main() -> None:
    cores = "guest_moves daemon_moves keep_core credit self_help give_way long_wait"
    compare_by_hand("2 cores", Load(2), f"{cores} naps head_start adjacent")
    compare_by_hand("2 busy", Load(2, busy=3), f"{cores} naps head_start adjacent")
    compare_by_hand("4 busy", Load(4, busy=4), cores)
    compare_by_hand("tied", Load(2, guests=2, busy=2, tied=True), cores)
    compare_by_hand("settled", Load(4, oscillator="auto"),
                    "guest_moves keep_core naps head_start adjacent long_wait")
    compare_by_hand("restart", Load(8, guests=256, restart=True), "liveness adjacent give_way")
    compare_by_hand("1024", Load(32, guests=1024), "rate_limit")
    compare("ring", 8, "plain_claim flush dwell", partial(saturated_ring, "ring"))
    compare("both", 8, "lanes_first flush dwell", partial(saturated_ring, "both"))


if __name__ == "__main__":
    main()
