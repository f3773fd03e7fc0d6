"""Signals to a Python program that waits in its main thread."""

import os
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from known_bug import known_bug, the_bug
from rig import WITH_BINDING, wait_for

MISSES_A_SIGNAL = known_bug("python-wait-misses-a-signal", race=True)
PPOLL = "271 "
PROGRAM = """
import cotime, os, signal, sys, threading
signal.signal(signal.SIGUSR1, lambda *_: None)
for _ in range(int(sys.argv[2])):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
clock = cotime.Clock(sys.argv[1])
while True:
    outcome, _ = clock.wait_until(2**62, 0, cotime.UNBOUNDED)
    os.write(1, b"i" if outcome is cotime.Outcome.INTERRUPTED else b"?")
"""


@pytest.mark.parametrize("others", [0, pytest.param(1, marks=MISSES_A_SIGNAL)])
def test_every_signal_ends_the_wait(plant, others):
    plant.start_daemon()
    plant.boot("press")
    program = plant.start(sys.executable, "-B", "-c", PROGRAM, plant.clock("press"), others, env=WITH_BINDING,
                          stdout=subprocess.PIPE)
    for sent in range(4000):
        wait_for(lambda: Path(f"/proc/{program.pid}/syscall").read_text().startswith(PPOLL), 20, "wait")
        time.sleep(sent % 100 * 1e-5)
        program.send_signal(signal.SIGUSR1)
        with the_bug():
            assert select.select([program.stdout], [], [], 5)[0]
        assert os.read(program.stdout.fileno(), 1) == b"i"
