"""How long each command of the tool, and a scrape, takes on a host with that many running guests."""

import json
import re
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Callable
from datetime import UTC, datetime
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from by_hand import TIED, Host, running_host
from figures import Figure, Outcome, spoken
from harness import Rig, scratch_address

Check = Callable[[Any], object]
REPEATS = 7
LOG_FILES = ("events.3.jsonl", "events.2.jsonl", "events.1.jsonl", "events.jsonl")
DROPOUTS_IN_A_FILE = 230  # As many as fit, at two lines each.


def timed(name: str, call: Callable[[], Any], right: Check,
          prepare: Callable[[], None] = lambda: None, target: float | None = None) -> Outcome:
    times, answers = [], []
    for _ in range(REPEATS):
        prepare()
        start = time.perf_counter()
        answers.append(call())
        times.append(1000 * (time.perf_counter() - start))
    figure = Figure(name, statistics.median(times), "ms", target, f"worst of {REPEATS}: {spoken(max(times))}")
    return Outcome([figure], True, [f"{name} gave a wrong answer"] * (not all(map(right, answers))))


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


def healthy(answer: Any) -> bool:
    return all(link["health"].lower() != "broken" for link in answer["links"])


def new_epoch(host: Host, name: str, right: Check, call: Callable[[], Any]) -> Outcome:
    """TAI is decades ahead of the raw clock, so a change from the one to the other leaves guests waiting."""
    def serve(waiting: bool, *options: str) -> None:
        host.kill([host.daemon])
        command = host.command("cotime-host", "--state", host.disk / "host", "--metrics", "off", *options)
        host.daemon = host.launch([*TIED, *command], {})
        for _ in range(100):
            time.sleep(0.1)
            if all(guest.get("needs_new_epoch") == waiting and guest["time_ns"] > 10**18
                   for guest in host.reports()):
                return
        raise TimeoutError("the guests did not follow their host to another timescale")

    def strand() -> None:
        serve(False, "--reference", "tai", "--steering-limit-ppm", "0.1")
        serve(True)

    return timed(name, call, lambda answer: answer and right(json.loads(answer)), strand)


def commands(guests: int, rig: Rig) -> Outcome:
    def run(*words: str | Path) -> bytes:
        return subprocess.run([rig.prefix / "bin/cotime", *words, "--json"], stdout=subprocess.PIPE).stdout

    def command(name: str, right: Check, *words: str | Path) -> Outcome:
        return timed(name, partial(run, *words), lambda answer: answer and right(json.loads(answer)))

    def synced(answer: Any) -> bool:
        return bool(answer["status"] == "SYNCED")

    address = scratch_address()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    logged = len(LOG_FILES) * DROPOUTS_IN_A_FILE
    versions, marks = count(1), count(1)
    with running_host(rig, guests, metrics=address) as host:
        time.sleep(5)  # Until the guests run at their settled rate, the slowest to wait for.
        last_dropout = datetime.now(UTC).isoformat(timespec="seconds")
        fill_logs(host.disk / "full", guests)
        regions, clock = ("--regions", host.shared / "regions"), ("--clock", host.clocks[0])
        full = ("events", "--state", host.disk / "full")
        return sum([
            timed("a scrape", lambda: opener.open(f"http://{address}/metrics", timeout=10).read(),
                  lambda text: len(re.findall(rb"^cotime_guest_status{.*} 2$", text, re.M)) == guests),
            command("status, on the host", lambda a: sum(map(synced, a["guests"])) == guests,
                    "status", *regions),
            command("doctor, on the host", healthy, "doctor", *regions),
            command("events, on the host", lambda a: a == [], "events", *regions),
            command("events, with full logs", lambda a: len(a) == 20, *full),
            command("events NAME --last 0, with full logs", lambda a: len(a) == logged,
                    *full, "g0", "--last", "0"),
            command("events --at, with full logs", lambda a: len(a) == guests, *full, "--at", last_dropout),
            command("now", synced, "now", *clock),
            command("status, in a guest", synced, "status", *clock),
            command("doctor, in a guest", healthy, "doctor", *clock),
            command("events, in a guest", lambda a: a[-1]["to"] == "SYNCED", "events", *clock),
            command("calibration save", lambda a: a["version"] >= next(versions),
                    "calibration", "save", *clock),
            command("calibration show", lambda a: a["version"] >= REPEATS, "calibration", "show", *clock),
            command("mark NAME", lambda a: a["markers"] == {"g0": next(marks)}, "mark", "g0", *regions),
            command("mark --all", lambda a: len(a["markers"]) == guests, "mark", "--all", *regions),
            new_epoch(host, "new-epoch, in a guest", lambda a: a["started"],
                      partial(run, "new-epoch", *clock)),
            new_epoch(host, "new-epoch NAME", lambda a: a["started"],
                      partial(run, "new-epoch", "g0", *regions)),
            new_epoch(host, "new-epoch --all",
                      lambda a: sum(guest["started"] for guest in a["guests"].values()) == guests,
                      partial(run, "new-epoch", "--all", *regions)),
            command("provision", lambda a: Path(a["region"]).exists(), "provision", "new", *regions),
        ], Outcome())
