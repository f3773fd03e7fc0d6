"""Runs one test on the cores that its kind needs, and notes how long it took.

    on_cores.py NAME STAGE own|shared|compiles COUNT COMMAND...

CTest decides when a test starts, but it only counts cores: its PROCESSOR_AFFINITY does nothing in Debian's
build. The tests that are running are listed in the folder $COTIME_TEST_RUN, which run-tests makes. Without
one, the command runs anywhere.
"""

import contextlib
import fcntl
import json
import os
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path


def place(kind, count, cores, running):
    """Returns the cores that a new test holds and those that it may run on, or None if it must wait.

    A test of the kind `own` holds all its cores. One of the kind `shared` holds one, and also runs on cores
    of its like. The two kinds fill the machine from opposite ends, so that they seldom meet.
    """
    held = {core for test in running for core in test["holds"]}
    free = [core for core in cores if core not in held]

    def visitors(core):
        return sum(core in test["runs_on"] for test in running)

    if kind == "own":
        mine = sorted(free, key=visitors)[:count]
        return (mine, mine) if len(mine) == count else None
    if not free:
        return None
    home = free[-1]
    owned = {core for test in running if test["kind"] == "own" for core in test["holds"]}
    others = sorted((core for core in cores if core != home),
                    key=lambda core: (core in owned, visitors(core) >= count, core not in held, -core))
    return [home], [home, *others[:count - 1]]


@contextlib.contextmanager
def cores_for(kind, count, run):
    """Each running test has a file, which counts for as long as its process holds the lock on it."""
    def is_live(entry):
        with entry.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        entry.unlink()
        return False

    with contextlib.ExitStack() as stack:
        while True:
            with (run / "turn").open("w") as turn:
                fcntl.flock(turn, fcntl.LOCK_EX)
                running = [json.loads(entry.read_text()) for entry in run.glob("*.cores") if is_live(entry)]
                if placed := place(kind, count, sorted(os.sched_getaffinity(0)), running):
                    mine = stack.enter_context((run / f"{os.getpid()}.cores").open("w"))
                    fcntl.flock(mine, fcntl.LOCK_EX)
                    json.dump({"kind": kind, "holds": placed[0], "runs_on": placed[1]}, mine)
                    mine.flush()
                    break
            time.sleep(0.1)
        yield placed


def main(name, stage, kind, count, *command):
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    count = min(int(count), len(os.sched_getaffinity(0)))
    run = os.environ.pop("COTIME_TEST_RUN", None)  # A test of this script must not join its own run.
    if not run:
        return subprocess.call(command)
    if evidence := os.environ.get("COTIME_EVIDENCE"):
        os.environ["COTIME_EVIDENCE"] = f"{evidence}/{name}"

    with contextlib.ExitStack() as stack:
        holds = []
        if kind == "compiles":  # Builds take whatever time the other tests leave, on any core.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
            os.environ.update(CMAKE_BUILD_PARALLEL_LEVEL=str(count), DEB_BUILD_OPTIONS=f"parallel={count}")
        else:
            holds, runs_on = stack.enter_context(cores_for(kind, count, Path(run)))
            os.sched_setaffinity(0, runs_on)
        began = time.monotonic()
        code = subprocess.call(command)
        used = resource.getrusage(resource.RUSAGE_CHILDREN)
        with (Path(run) / "times").open("a") as times:
            print(json.dumps({"name": name, "stage": stage, "cores": len(holds), "began": began,
                              "ended": time.monotonic(), "cpu_s": used.ru_utime + used.ru_stime}), file=times)
        return code


if __name__ == "__main__":
    status = main(*sys.argv[1:])
    sys.exit(status if status >= 0 else 128 - status)
