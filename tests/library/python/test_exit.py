"""The end of a Python program that has other threads."""

import subprocess
import sys

import pytest
from rig import WITH_BINDING

# The last object to go keeps the interpreter finalizing until the thread has woken.
PROGRAM = """
import cotime, sys, threading, time
class Slow:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)
clock = cotime.Clock(sys.argv[1])
cycle = clock.cycle(10_000_000, 0, 0, cotime.UNBOUNDED)
call, began = eval("lambda: " + sys.argv[2]), threading.Event()
def loop():
    while True:
        call()
        began.set()
threading.Thread(target=loop, daemon=True).start()
began.wait()
time.sleep(0.002)
sys.slow = Slow()
"""


@pytest.mark.parametrize("call", [
    "time.sleep(0.01)",
    "cycle.wait()",
    "clock.wait_until(clock.now().time_ns + 10_000_000, 0, cotime.UNBOUNDED)",
])
def test_a_program_may_end_while_a_daemon_thread_waits(plant, call):
    plant.start_daemon()
    plant.boot("press")
    # The thread may happen to be between two waits.
    for _ in range(3):
        ended = subprocess.run([sys.executable, "-B", "-X", "dev", "-c", PROGRAM, plant.clock("press"), call],
                               env=WITH_BINDING, capture_output=True, text=True, timeout=60)
        assert ended.returncode == 0, ended.stderr
