#!/usr/bin/python3 -B
"""Records what applications get from an installed cotime while things fail, and checks every promise.

With no scenario it runs the whole check. The exit code is 1 if a promise was broken.
"""

import argparse
import json
import os
import random
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue

import by_hand
import draws
import files
import verdict
from timeline import occurrences

HERE = Path(__file__).resolve().parent
CORES_FOR_RUN = 6


def build_tool(prefix, name, output):
    """Compiles against the installation alone, as a customer would."""
    compiler = ["c++", "-std=c++20", "-O2", "-pthread", f"-I{prefix}/include"]
    library = [f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lcotime"] * (name != "unchanged")
    subprocess.run([*compiler, HERE / f"{name}.cpp", "-o", output, *library], check=True)


def build_tools(options):
    """Those that the folder lacks."""
    options.tools.mkdir(exist_ok=True)
    for name in ("recorder", "inspector", "unchanged"):
        if not (output := options.tools / f"audit-{name}").exists():
            build_tool(options.prefix, name, output)


def recorder_command(options):
    usual = [options.reads_per_s, options.calls_per_s]
    script = ["/usr/bin/python3", "-BS", HERE / "scripted.py", options.prefix]
    script.append(options.tools / "audit-unchanged")
    kinds = {"usual": usual, "all": [*usual, "all", *script], "light": [usual[0] / 4, usual[1] / 5, "light"]}
    recorder, tool = options.tools / "audit-recorder", options.prefix / "bin/cotime"
    return lambda home, applications="usual": [recorder, home, tool, *kinds[applications]]


def with_capture(recorder):
    """A capture ends with its agent, so another is started."""
    loop = 'for ((n = 0; ; n++)); do "$3" capture "$2/$$-$n.pcap" --seconds 600; sleep 0.05; done & exec "$@"'
    return lambda *guest: ["bash", "-c", loop, "bash", *recorder(*guest)]


def serving_metrics(prefix, address, folder):
    """A copy of the installation whose daemon has metrics, which the simulator turns off."""
    for part in ("bin", "lib", "libexec"):
        shutil.copytree(prefix / part, folder / part, symlinks=True)
    real = shlex.quote(str(prefix / "bin/cotime-host"))
    script = f'#!/bin/bash\nexec {real} "${{@/#off/{address}}}"\n'
    (folder / "bin/cotime-host").write_text(script)
    return folder


def simulate(options, file, seed, random_faults, folder):
    prefix = options.prefix
    if options.metrics != "off":
        prefix = serving_metrics(prefix, options.metrics, folder / "prefix")
    sim = [prefix / "bin/cotime", "sim", "--seed", str(seed)]
    printing = [*sim, file, "--print-scenario", *(["--random-faults"] if random_faults else [])]
    text = subprocess.run(printing, check=True, capture_output=True, text=True).stdout
    (folder / "scenario.toml").write_text(text)
    words = recorder_command(options)("")
    program, _, *rest = (shlex.quote(str(word)) for word in words)
    app = f'cd {shlex.quote(str(folder))}; g=guest-$COTIME_SIM_GUEST; mkdir -p $g; '
    app += f'echo $COTIME_SIM_START_NS >>start; exec {program} $g {" ".join(rest)}'
    with open(folder / "sim.log", "w") as log:
        command = [*sim, folder / "scenario.toml", "--out", folder / "sim", "--app", app]
        code = subprocess.run(command, stdout=log, stderr=log).returncode
    if code not in (0, 1):
        raise RuntimeError((folder / "sim.log").read_text())
    # The simulator's verdict is not used. Only it can see one of its programs exit, though.
    failures = json.loads((folder / "sim/report.json").read_text())["failures"]
    faults = {**tomllib.loads(text), "start_ns": int((folder / "start").read_text().split()[0])}
    faults |= {"crashes": [(0, what) for what in failures]}
    (folder / "faults.json").write_text(json.dumps(faults))


def run_by_hand(options, file, seed, random_faults, folder):
    scenario = tomllib.loads(file.read_text())
    mixed, is_root = scenario.get("mixed", False), files.own_mounts()
    events = [{"process": "guest", **event} for event in occurrences(scenario)]
    size = scenario["seconds"], scenario["guests"], seed
    events += draws.rollouts(scenario["seconds"]) if mixed else []
    if random_faults:
        shifts_s = draws.SHIFTS_S if is_root and not mixed else [0]
        kinds = draws.ordinary() if scenario.get("ordinary") else draws.menu(options.may_fill, is_root, mixed)
        events += draws.random_faults(*size, kinds, shifts_s, scenario.get("faults_every_s", 4))
    mounts = any(event["kind"] == "remount" or event.get("fault") == "hung" for event in events)
    packaged = scenario.get("packaged")
    needs = {
        "--may-fill": not options.may_fill and any(event["kind"] == "full" for event in events),
        "root": not is_root and (mounts or packaged or any(event.get("shift_s") for event in events)),
        "--older": mixed and not options.older,
    }
    if any(needs.values()):
        raise SystemExit(f"{file} needs {' and '.join(need for need in needs if needs[need])}")
    memory = options.memory or Path(tempfile.mkdtemp(prefix="cotime-audit-", dir="/dev/shm"))
    places = files.Places(folder, memory / "audit", options.state or folder / "state")
    recorder = recorder_command(options)
    recorder = with_capture(recorder) if options.capture else recorder
    releases = {"new": options.prefix} | ({"older": options.older} if mixed else {})
    memory.chmod(0o755)
    try:
        by_hand.Machine(releases, recorder, places, scenario, ["--metrics", options.metrics]).run(events)
    finally:
        if not options.memory:
            memory.rmdir()


def run(options, file, folder, hand=False, random_faults=False):
    seed = random.randrange(2**31) if options.seed is None else options.seed
    folder.mkdir(parents=True, exist_ok=hand)
    (run_by_hand if hand else simulate)(options, file, seed, random_faults, folder)
    result = {"name": folder.name, "seed": seed, **verdict.judge(options.tools / "audit-inspector", folder)}
    (folder / "verdict.json").write_text(json.dumps(result))
    if not result["breaches"] and not options.keep:
        for records in [*folder.glob("guest-*/*.rec"), *folder.glob("guest-*/*.pcap")]:
            records.unlink()
    worst = ", ".join(f"{key} {value} (guest {guest})" for key, (value, guest) in result["worst"].items())
    lines = [f"{folder.name}, seed {seed}: {len(result['breaches'])} breaches; worst {worst}"]
    lines += [f"  known bug {name}: {count} times" for name, count in result["known_bugs"].items()]
    lines += ["  {promise}, guest {guest} at {at} s: {what:.300}".format(**b) for b in result["breaches"][:8]]
    print("\n".join(lines), flush=True)
    return result


def whole_check(options):
    """Runs side by side, each on its own cores."""
    options.capture = True
    shipped = HERE.parent.parent / "scenarios"
    runs = [(shipped / "ferrowind.toml", False, False), (shipped / "hidden-asymmetry.toml", False, False)]
    for file in sorted((HERE / "scenarios").glob("*.toml")):
        if options.older or "mixed" not in file.stem:
            runs.append((file, "hand" in file.stem, "random" in file.stem))
    cores = sorted(os.sched_getaffinity(0))
    lanes, free = max(1, len(cores) // CORES_FOR_RUN), Queue()
    for lane in range(lanes):
        free.put(cores[lane * len(cores) // lanes:(lane + 1) * len(cores) // lanes])

    def run_in_lane(file, hand, random_faults):
        mine = free.get()
        os.sched_setaffinity(0, mine)
        try:
            return run(options, file, options.out / file.stem, hand, random_faults)
        finally:
            free.put(mine)

    with ThreadPoolExecutor(lanes) as pool:
        return list(pool.map(run_in_lane, *zip(*runs)))


def print_totals(results):
    checked = sum((Counter(result["checked"]) for result in results), Counter())
    broken = Counter(breach["promise"] for result in results for breach in result["breaches"])
    not_judged = sum((Counter(result["not_judged"]) for result in results), Counter())
    for promise in sorted(checked | broken | not_judged):
        left = f" {not_judged[promise]:6} not judged" * (promise in not_judged)
        print(f"{promise:20} {checked[promise]:15,} checked {broken[promise]:6} broken{left}")


def parse(arguments):
    def path(text):
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=path, help="where cotime is installed")
    parser.add_argument("scenario", type=path, nargs="?")
    parser.add_argument("--out", type=path, help="for the records; default: a new temporary folder")
    parser.add_argument("--tools", type=path, help="holds the recorder and inspector; built if absent")
    parser.add_argument("--older", type=path, help="where an older release is installed, for mixed scenarios")
    parser.add_argument("--by-hand", action="store_true", help="no simulator, on the real counter")
    parser.add_argument("--random-faults", action="store_true")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--state", type=path, help="with --by-hand, where the programs keep calibration")
    parser.add_argument("--memory", type=path, help="with --by-hand, a tmpfs for the regions and pages")
    parser.add_argument("--may-fill", action="store_true", help="--state and --memory may be filled up")
    parser.add_argument("--capture", action="store_true", help="with --by-hand, also look for a herd")
    parser.add_argument("--metrics", default="off", help="an address for the daemon's metrics")
    parser.add_argument("--reads-per-s", type=float, default=50000, help="in each guest")
    parser.add_argument("--calls-per-s", type=float, default=0.5, help="to `cotime calibration`, likewise")
    parser.add_argument("--keep", action="store_true", help="keep the readings even if all is well")
    options = parser.parse_intermixed_args(arguments)
    if options.may_fill and not all(p and p.is_mount() for p in (options.state, options.memory)):
        parser.error("--may-fill needs --state and --memory, each the top of a file system of its own")
    return options


def main():
    options = parse(sys.argv[1:])
    options.out = options.out or Path(tempfile.mkdtemp(prefix="cotime-audit-"))
    options.out.mkdir(parents=True, exist_ok=True)
    options.tools = options.tools or options.out
    build_tools(options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))
    if options.scenario:
        folder = options.out / options.scenario.stem
        results = [run(options, options.scenario, folder, options.by_hand, options.random_faults)]
    else:
        results = whole_check(options)
    print_totals(results)
    print(f"Records are in {options.out}")
    return any(result["breaches"] or result["known_bugs"] for result in results)


if __name__ == "__main__":
    sys.exit(main())
