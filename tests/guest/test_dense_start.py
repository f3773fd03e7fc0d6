"""Agents start among 512 busy guests that share one core. None can be SYNCED before it has a clock page."""

import os
import signal
import subprocess
import time
from pathlib import Path

from known_bug import known_bug, the_bug

GUESTS, STARTING = 512, 16
AGENT = Path(os.environ["COTIME_PREFIX"]) / "bin/cotime-guest"
# The loop says when it is loaded. Both it and the guest's command then wait for the end of their input.
GUEST = """exec 3<&0
timeout --foreground 120 sh -c 'echo $$; read _; while :; do :; done' <&3 &
read _; "$@"; wait"""


@known_bug("busy-guests-beside-heavy-real-time-loops")
def test_every_agent_publishes_within_3_s(tmp_path):
    pages = [tmp_path / f"{n}/clock" for n in range(STARTING)]
    shell = ["taskset", "-c", str(max(os.sched_getaffinity(0))), "sh", "-c", GUEST, "sh"]
    gate, opener = os.pipe()
    guests = []

    def missing_after(seconds):
        deadline = time.monotonic() + seconds
        while not all(map(Path.exists, pages)) and time.monotonic() < deadline:
            time.sleep(0.05)
        return sum(not page.exists() for page in pages)

    try:
        for n in range(GUESTS):
            words = list(shell)
            if n < STARTING:
                words += [AGENT, "--regions", tmp_path / "regions", "--name", str(n), "--identity", str(n)]
                words += ["--clock", pages[n], "--state", tmp_path / f"state{n}", "--rescue-priority", "0"]
            guests.append(subprocess.Popen(words, stdin=gate, stdout=subprocess.PIPE, start_new_session=True))
        loops = [int(guest.stdout.readline()) for guest in guests]
        os.close(opener)
        late = missing_after(3)
        for loop in loops:
            os.kill(loop, signal.SIGKILL)
        assert missing_after(60) == 0, "agents do not start even without the load"
    finally:
        for guest in guests:
            os.killpg(guest.pid, signal.SIGKILL)
        for guest in guests:
            guest.communicate()
        os.close(gate)
    with the_bug():
        assert late == 0, f"{late} of {STARTING} agents had no page after 3 s"
