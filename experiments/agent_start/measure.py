#!/usr/bin/python3 -B
"""measure.py PREFIX...: the CPU time of an agent's first 40 ms, for builds that take turns."""

import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

TURNS = 4
AGENTS = 24


def cpu_ms(pid: int) -> float:
    """Of its threads and its watchdog."""
    total = 0.0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            total += int((thread / "schedstat").read_text().split()[0]) / 1e6
            total += sum(cpu_ms(int(child)) for child in (thread / "children").read_text().split())
    return total


def launch(stack: ExitStack, *command: str) -> int:
    process = stack.enter_context(
        subprocess.Popen(command, stderr=subprocess.DEVNULL, env={"COTIME_WATCHDOG": "1"}))
    stack.callback(process.kill)
    return process.pid


def starts(prefix: str) -> list[float]:
    costs = []
    with ExitStack() as host:
        memory = host.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        disk = host.enter_context(tempfile.TemporaryDirectory())
        regions = f"--regions={memory}/regions"
        launch(host, f"{prefix}/bin/cotime-host", regions, f"--state={disk}/host", "--metrics=off")
        time.sleep(0.2)
        for name in map(str, range(AGENTS)):
            with ExitStack() as guest:
                pid = launch(guest, f"{prefix}/bin/cotime-guest", regions, f"--name={name}",
                             f"--clock={memory}/{name}", f"--state={disk}/{name}")
                time.sleep(0.04)
                costs.append(cpu_ms(pid))
    return costs


def main() -> None:
    costs: dict[str, list[float]] = {prefix: [] for prefix in sys.argv[1:]}
    for _ in range(TURNS):
        for prefix, found in costs.items():
            found += starts(prefix)
    for prefix, found in costs.items():
        print(f"{prefix}: median {statistics.median(found):.2f} ms")


if __name__ == "__main__":
    main()
