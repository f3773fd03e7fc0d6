"""What the agent's housekeeping costs with no emulator: its CPU time in the half second after an event.

    python3 experiments/moves/native.py build/bin

The guest is a process. For a move, the daemon is replaced by one with another identity and another reference.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TIMES = 10
WINDOW_S = 0.5


def housekeeping_ms(pid: int) -> float:
    """The CPU time of all threads but the timing thread, including those that have ended."""
    [timing] = (task for task in Path(f"/proc/{pid}/task").iterdir()
                if (task / "comm").read_text() == "cotime-timing\n")
    whole = time.clock_gettime_ns(~pid << 3 | 2)  # As clock_getcpuclockid() names it.
    return (whole - int((timing / "schedstat").read_text().split()[0])) / 1e6


def measure(programs: Path, folder: str) -> None:
    def start_daemon(number: int) -> "subprocess.Popen[bytes]":
        return subprocess.Popen([programs / "cotime-host", "--regions", f"{folder}/regions", "--metrics",
                                 "off",
                                 "--state", f"{folder}/host{number % 2}", "--identity", f"host{number % 2}",
                                 "--reference", ("raw", "monotonic")[number % 2], "--time-source", "off",
                                 "--steering-limit-ppm", "10", "--may-change-epoch"])

    daemon = start_daemon(0)
    agent = subprocess.Popen([programs / "cotime-guest", "--regions", f"{folder}/regions", "--name", "press",
                              "--clock", f"{folder}/clock", "--state", f"{folder}/guest"])
    try:
        time.sleep(3)
        for event in "nothing", "marker", "move":
            costs = []
            for number in range(1, TIMES + 1):
                before = housekeeping_ms(agent.pid)
                if event == "move":
                    daemon.terminate()
                    daemon.wait()
                    daemon = start_daemon(number)
                if event != "nothing":
                    subprocess.run([programs / "cotime", "mark", "press", "--regions", f"{folder}/regions"],
                                   stdout=sys.stderr)
                time.sleep(WINDOW_S)
                costs.append(round(housekeeping_ms(agent.pid) - before, 1))
                time.sleep(1.1)
            print(json.dumps({event: costs}), flush=True)
    finally:
        for process in agent, daemon:
            process.terminate()
            process.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="cotime-") as scratch:
        measure(Path(sys.argv[1]), scratch)
