"""A wait that is held up for the whole of a disruption, and of the recovery from it."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from rig import WITH_BINDING, wait_for

PROGRAM = """
import cotime, sys
clock = cotime.Clock(sys.argv[1])
deadline = clock.now().time_ns + 600 * 10**9
print(flush=True)
print(clock.wait_until(deadline, 0, cotime.UNBOUNDED).outcome.name)
"""


def sleeps_of(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"\nvoluntary_ctxt_switches:\s*(\d+)", status)[1])


def test_a_wait_that_has_slept_through_a_marker_and_the_recovery_is_untrusted(plant):
    plant.start_daemon()
    plant.boot("press")
    waiter = plant.start(sys.executable, "-B", "-c", PROGRAM, plant.clock("press"), env=WITH_BINDING,
                         stdout=subprocess.PIPE, text=True)
    waiter.stdout.readline()
    before = sleeps_of(waiter)
    wait_for(lambda: sleeps_of(waiter) > before + 20, 20, "sleeps of the wait")
    waiter.send_signal(signal.SIGSTOP)
    os.waitpid(waiter.pid, os.WUNTRACED)
    plant.on_host("mark", "press")
    wait_for(lambda: plant.in_guest("press", "now")["status"] == "SYNCED", 20, "recovery")
    waiter.send_signal(signal.SIGCONT)
    assert waiter.communicate(timeout=20)[0] == "UNTRUSTED\n"
