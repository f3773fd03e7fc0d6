"""Notes the moments at which this machine's own hypervisor froze a core."""

import os
import threading
import time
from pathlib import Path

LOOK_EVERY_S = 0.05
LEAST_FREEZE_S = 0.03  # A guest that has just become SYNCED has room for a period and 17 ms at least.


def stolen_seconds(cores):
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return [int(rows[f"cpu{core}"][8]) / os.sysconf("SC_CLK_TCK") for core in cores]


class Freezes:
    """While entered, adds to `moments` the time.monotonic() just after each freeze of one of the cores."""

    def __init__(self, cores):
        self.cores = cores
        self.moments = []
        self.done = threading.Event()
        self.thread = threading.Thread(target=self._watch)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.done.set()
        self.thread.join()

    def _watch(self):
        before = stolen_seconds(self.cores)
        while not self.done.wait(LOOK_EVERY_S):
            now = stolen_seconds(self.cores)
            if any(round(later - earlier, 3) >= LEAST_FREEZE_S for earlier, later in zip(before, now)):
                self.moments.append(time.monotonic())
            before = now
