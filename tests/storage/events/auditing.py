"""Asks `cotime audit` about one guest."""

import json
import subprocess
import time
from datetime import datetime, timezone
from itertools import pairwise

from rig import PREFIX, wait_for

SECOND = 10**9
EXIT_CODES = {"good": 0, "bad": 1, "unknown": 3}


def text_of(moment):
    return f"{datetime.fromtimestamp(moment // SECOND, timezone.utc):%FT%T}.{moment % SECOND:09}Z"


def audit(since, until, *place):
    """The one guest's answer, once it is seen to cover the window and to fit the exit code."""
    result = subprocess.run([PREFIX / "bin/cotime", "audit", *place, "--since", text_of(since), "--until",
                             text_of(until), "--json"], stdout=subprocess.PIPE, check=False)
    answer = json.loads(result.stdout)
    [guest] = answer["guests"]
    stretches = guest["stretches"]
    assert result.returncode == EXIT_CODES[answer["verdict"]] == EXIT_CODES[guest["verdict"]]
    assert (stretches[0]["since_utc_ns"], stretches[-1]["until_utc_ns"]) == (since, until)
    assert all(one["until_utc_ns"] + 1 == other["since_utc_ns"] for one, other in pairwise(stretches))
    assert sum(guest[f"{verdict}_ns"] for verdict in EXIT_CODES) == until - since + 1
    return guest


def story(since, until, *place):
    return [(stretch["verdict"], stretch["cause"]) for stretch in audit(since, until, *place)["stretches"]]


def good_moment(*places):
    def is_good():
        now = time.time_ns()
        return all(story(now, now, *place) == [("good", None)] for place in places) and now

    return wait_for(is_good, 60, "good moment")
