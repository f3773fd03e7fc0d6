"""How long `cotime audit` takes for a year of a full host."""

import json
import subprocess
import tempfile
from datetime import UTC, datetime, timedelta
from functools import partial

from commands import timed
from figures import Outcome
from harness import Rig

GUESTS = 512
LOADS = {"a dropout a day": 365, "full logs": 1000}
DATING_ERROR_NS = 2_000_001  # Each dropout is widened by this much.


def is_right(times_out: list[int], dropouts: int, answer: bytes) -> bool:
    guests = json.loads(answer)["guests"]
    return len(guests) == len(times_out) and all(
        guest["unknown_ns"] == 0 and sum(guest["causes"].values()) == dropouts
        and guest["bad_ns"] == out + dropouts * DATING_ERROR_NS for guest, out in zip(guests, times_out))


def audit_year(rig: Rig) -> Outcome:
    def audit(*words: str) -> bytes:
        return subprocess.run([rig.prefix / "bin/cotime", "audit", "--json", *words],
                              stdout=subprocess.PIPE).stdout

    outcome = Outcome()
    for load, dropouts in LOADS.items():
        with tempfile.TemporaryDirectory(dir=rig.out) as state:
            now = datetime.now(UTC)
            printed = subprocess.check_output([rig.tools / "bench/bench_year_of_logs", state, str(GUESTS),
                                               str(dropouts)])
            times_out = list(map(int, printed.split()))
            year = ["--state", state, "--since", f"{now - timedelta(days=365, minutes=30):%FT%TZ}",
                    "--until", f"{now - timedelta(minutes=61):%FT%TZ}"]
            for who, words in (f"{GUESTS} guests", year), ("one", [*year, "g0000"]):
                expected = times_out[:1] if who == "one" else times_out
                outcome += timed(f"a year of {who}, {load}", partial(audit, *words),
                                 partial(is_right, expected, dropouts), target=1000)
    return outcome
