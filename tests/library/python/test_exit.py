"""The end of a Python program that has other threads."""

import subprocess
import sys

import pytest
from rig import WITH_BINDING

# Python 3.11.2 itself can crash if a thread is waiting for the interpreter as that begins to finalize. So the
# thread sleeps until the last object to go wakes it, by a signal whose handler Python does not take back.
PROGRAM = """
import cotime, ctypes, pathlib, signal, sys, threading, time
libc, YEAR = ctypes.CDLL(None), 365 * 86400 * 10**9
libc.signal(signal.SIGUSR1, libc.getpid)
clock = cotime.Clock(sys.argv[1])
cycle = clock.cycle(YEAR, (clock.now().time_ns - 10**9) % YEAR, 0, cotime.UNBOUNDED)
call = eval("lambda: " + sys.argv[2])
def loop():
    while True:
        call()
thread = threading.Thread(target=loop, daemon=True)
thread.start()
CLOCK_NANOSLEEP, PPOLL = "230 ", "271 "
calls = pathlib.Path(f"/proc/self/task/{thread.native_id}/syscall")
while not calls.read_text().startswith((CLOCK_NANOSLEEP, PPOLL)):
    time.sleep(0.001)
class Last:
    def __del__(self, kill=libc.pthread_kill, thread=ctypes.c_ulong(thread.ident), number=int(signal.SIGUSR1),
                sleep=time.sleep):
        kill(thread, number)
        sleep(0.5)
sys.last = Last()
"""


@pytest.mark.parametrize("call", [
    "time.sleep(3600)",
    "cycle.wait()",
    "clock.wait_until(clock.now().time_ns + YEAR, 0, cotime.UNBOUNDED)",
])
def test_a_program_may_end_while_a_daemon_thread_waits(plant, call):
    plant.start_daemon()
    plant.boot("press")
    ended = subprocess.run([sys.executable, "-B", "-X", "dev", "-c", PROGRAM, plant.clock("press"), call],
                           env=WITH_BINDING, capture_output=True, text=True, timeout=60)
    assert ended.returncode == 0, ended.stderr
