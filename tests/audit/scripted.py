"""A guest's application in Python. It also starts `cotime run` and `cotime wait`, and judges nothing.

    scripted.py PREFIX UNCHANGED_LOOP FOLDER/BOOT
"""

import os
import random
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

import records
from programs import now_ns

PREFIX, UNCHANGED, BOOT = map(Path, sys.argv[1:])
PERIOD_NS, PHASE_NS = 20_000_000, 1_234_567


def note(name, *words):
    with open(BOOT.with_name(name), "a") as file:
        print(*words, file=file)


def run_unchanged():
    way = ("sleep", "timer")[int(BOOT.parent.name.rpartition("-")[2]) % 2]
    command = [PREFIX / "bin/cotime", "run", "--period", f"{PERIOD_NS}ns", "--phase", f"{PHASE_NS}ns"]
    command += ["--on-untrusted", "USR1", "--", UNCHANGED, f"{BOOT}-run.rec", way, PERIOD_NS, PHASE_NS]
    # It exits 3 while there is no clock page.
    while (code := subprocess.call(list(map(str, command)))) == 3 and not Path(f"{BOOT}-run.rec").exists():
        time.sleep(0.1)
    raise RuntimeError(f"cotime run ended with {code}")


def call_wait():
    while True:
        before = now_ns()
        code = subprocess.call([PREFIX / "bin/cotime", "wait", "--timeout", "0.5"])
        note("waits", before, now_ns(), 0.5, code)
        time.sleep(random.uniform(0.2, 1.5))


def read(cotime, clock):
    """Yields a kind, the truth on each side, a reading, and any other fields."""
    bridge, stamps = clock.bridge(time.CLOCK_MONOTONIC_RAW, 1), bytearray(cotime.STAMP_SIZE)
    converted = bytearray(struct.calcsize(cotime.READING_FORMAT))
    while True:
        before, _, kernel_ns, after = now_ns(), clock.stamp_into(stamps, 0), now_ns(), now_ns()
        time.sleep(random.uniform(0.02, 0.1))
        clock.convert_into(stamps, converted)
        yield records.STAMP, before, struct.unpack(cotime.READING_FORMAT, converted), after, {}
        yield records.BRIDGED, before, bridge.from_kernel(kernel_ns), after, {"previous_at": before}
        with suppress(OSError):  # The host has published nothing yet.
            taken, before, now, after = now_ns(), time.time_ns(), clock.now(), time.time_ns()
            yield records.UTC, before, clock.to_utc(now), after, {"deadline": taken}
            before, source = now_ns(), clock.host_standing().source
            note("sources", before, now_ns(), *map(int, source))
        first = now_ns(), clock.now(), now_ns()
        wait = {"deadline": first[1].time_ns + random.randrange(10**7), "tolerance": 50000, "max_error": 1000}
        before, (outcome, woke), after = now_ns(), clock.wait_until(*wait.values()), now_ns()
        yield records.NOW, *first, {}
        yield records.WAIT, before, woke, after, {**wait, "result": outcome.value}


def main():
    sys.path.append(str(PREFIX / "lib/python3/dist-packages"))
    import cotime

    note("interpreter", now_ns())
    threading.excepthook = lambda failure: (threading.__excepthook__(failure), os._exit(1))
    for job in (run_unchanged, call_wait):
        threading.Thread(target=job, daemon=True).start()
    clock, last = None, {}
    while not clock:
        with suppress(OSError):
            clock = cotime.Clock()
        time.sleep(0.01)
    with open(f"{BOOT}-python.rec", "ab", buffering=0) as file:
        for kind, before, (time_ns, *rest), after, more in read(cotime, clock):
            record = {"kind": kind, "before": before, "width": after - before, "offset": time_ns - before}
            record |= dict(zip(("error", "status", "disruptions", "epoch"), rest)) | more
            file.write(records.encoded(last, record))
            last = record


if __name__ == "__main__":
    main()
