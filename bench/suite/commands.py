"""How long each command of the tool, and a scrape, takes on a host with that many running guests."""

import json
import socket
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

from by_hand import running_host
from figures import Figure, Outcome, spoken
from rig import Rig, Variant

REPEATS = 7
LOG_FILES = ("events.3.jsonl", "events.2.jsonl", "events.1.jsonl", "events.jsonl")
DROPOUTS_IN_A_FILE = 230  # As many as fit, at two lines each.


def timed(name: str, call: Callable[[], object]) -> Figure:
    times = []
    for _ in range(REPEATS):
        start = time.perf_counter()
        call()
        times.append(1000 * (time.perf_counter() - start))
    return Figure(name, statistics.median(times), "ms", beside=f"worst of {REPEATS}: {spoken(max(times))}")


def line(number: int, began: int, length: int | None) -> str:
    return "\n" + json.dumps({"began_utc_ns": began, "boot": 2**63, "cause": "marker", "length_ns": length,
                              "logged_utc_ns": began + 10**9, "number": number}, separators=(",", ":"))


def fill_logs(state: Path, guests: int) -> None:
    """The most that the host keeps: every guest has dropped out once an hour for over a month."""
    now = time.time_ns()
    total = len(LOG_FILES) * DROPOUTS_IN_A_FILE
    for guest in range(guests):
        folder = state / "events" / f"guest-g{guest}"
        folder.mkdir(parents=True)
        for index, name in enumerate(LOG_FILES):
            numbers = range(index * DROPOUTS_IN_A_FILE + 1, (index + 1) * DROPOUTS_IN_A_FILE + 1)
            (folder / name).write_text("".join(
                line(number, now - (total - number) * 3600 * 10**9 - guest, length)
                for number in numbers for length in (None, 10**8)))


def commands(guests: int, rig: Rig) -> Outcome:
    def run(*words: str | Path) -> None:
        result = subprocess.run([rig.prefix / "bin/cotime", *words], stdout=subprocess.DEVNULL, check=False)
        if result.returncode != 0 and (words[0] != "doctor" or result.returncode != 1):
            result.check_returncode()

    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with running_host(rig, guests, Variant(), address) as host:
        time.sleep(5)  # Until the guests run at their settled rate, the slowest to wait for.
        fill_logs(host.disk / "full", guests)
        regions, clock = ("--regions", host.shared / "regions"), ("--clock", host.clocks[0])
        full = ("--state", host.disk / "full")
        lines: dict[str, tuple[str | Path, ...]] = {
            "--version": ("--version",),
            "status, on the host": ("status", *regions),
            "doctor, on the host": ("doctor", *regions),
            "events, on the host": ("events", *regions),
            "events, with full logs": ("events", *full),
            "events NAME --last 0, with full logs": ("events", "g0", "--last", "0", *full),
            "events --at, with full logs": ("events", "--at", "03:12", *full),
            "now": ("now", *clock),
            "status, in a guest": ("status", *clock),
            "doctor, in a guest": ("doctor", *clock),
            "events, in a guest": ("events", *clock),
            "calibration save": ("calibration", "save", *clock),
            "calibration show": ("calibration", "show", *clock)}
        disturbing: dict[str, tuple[str | Path, ...]] = {
            "mark NAME": ("mark", "g0", *regions),
            "mark --all": ("mark", "--all", *regions),
            "provision": ("provision", "new", *regions)}
        scrape = timed("a scrape", lambda: opener.open(f"http://{address}/metrics", timeout=10).read())
        return Outcome([scrape, *(timed(name, partial(run, *words))
                                  for name, words in (lines | disturbing).items())])
