#!/usr/bin/python3 -B
"""The check before a release: full hosts of 24 and of 512 guests, side by side, each on cores of its own.

A run is NAME[:SEED]@FIRST-LAST, of a scenario in release/ and its cores. The exit code is 1 if any failed.
"""

import argparse
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import audit

# On a full host, whoever deals the faults needs a weighty scheduling group, or they land seconds late.
WEIGHTY = ["sh", "-c", 'echo -20 >/proc/self/autogroup && exec "$@"', "sh"]


def start(options, run):
    what, cores = run.split("@")
    name, _, seed = what.partition(":")
    scenario = audit.HERE / f"release/{name}.toml"
    command = ["taskset", "-c", cores, audit.HERE / "audit.py", options.prefix, scenario, "--by-hand"]
    command += ["--random-faults"] * ("event" not in tomllib.loads(scenario.read_text()))
    command += ["--seed", seed] * bool(seed) + ["--tools", options.tools, "--out", options.out / run]
    with open(options.out / f"{run}.log", "x") as log:
        return subprocess.Popen([*WEIGHTY, *command], stdout=log, stderr=log, start_new_session=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=lambda text: Path(text).resolve(), help="where cotime is installed")
    parser.add_argument("out", type=Path, help="for records and logs; on a tmpfs, or readers wait for it")
    parser.add_argument("runs", nargs="+")
    options = parser.parse_args()
    options.tools = options.out
    audit.build_tools(options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    processes = []
    try:
        processes.extend(start(options, run) for run in options.runs)
        for run, process in zip(options.runs, processes):
            print(f"{run} exited {process.wait()}")
            lines = (options.out / f"{run}.log").read_text().splitlines()
            print(*(line for line in lines if " 0 broken" not in line), sep="\n", flush=True)
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    return any(process.returncode for process in processes)


if __name__ == "__main__":
    sys.exit(main())
