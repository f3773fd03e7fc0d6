#!/usr/bin/env python3
"""Builds variants of src/sync in a scratch copy of the tree, and compares them in virtual time.

Each gets a row for each load, and a line with the shapes of delay whose error it changes, and the
unit tests that it fails.
"""

import argparse
import io
import json
import re
import shutil
import statistics
import subprocess
import tarfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
Report = dict[str, Any]
TESTS = ["sync_test", "rounds_test"]
COLUMNS = ["variant", "load", "hosts", "broken", "with avoidable", "dropouts", "outside s", "recovery ms",
           "p99 ns", "worst ns", "guests better, worse"]


def read_tree() -> dict[str, bytes]:
    listed = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, text=True)
    return {name: (ROOT / name).read_bytes() for name in listed.splitlines() if (ROOT / name).is_file()}


def read_commit(commit: str) -> dict[str, bytes]:
    archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
    with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        return {each.name: text.read() for each in tar if each.isfile() and (text := tar.extractfile(each))}


def build(tree: dict[str, bytes], variant: dict[str, Any], scratch: Path, jobs: int) -> Path:
    """Makes `scratch` the tree with the variant's edits, touching only the files that differ."""
    files = dict(tree)
    if "commit" in variant:
        files = read_commit(variant["commit"])
        files |= {name: tree[name] for name in tree if Path(name).parent == HERE.relative_to(ROOT)}
    for name, old, new in variant.get("edits", []):
        if old.encode() not in files[name]:
            raise SystemExit(f"{name} no longer holds: {old}")
        files[name] = files[name].replace(old.encode(), new.encode())
    for part in ("src", "tests", "bench", "experiments"):
        for stale in list((scratch / part).rglob("*")):
            if stale.is_file() and str(stale.relative_to(scratch)) not in files:
                stale.unlink()
    for name, content in files.items():
        copy = scratch / name
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
            if (ROOT / name).exists():
                shutil.copymode(ROOT / name, copy)
    folder = scratch / "build"
    if not (folder / "build.ninja").exists():
        subprocess.run(["cmake", "-S", scratch, "-B", folder, "-G", "Ninja", "-DCOTIME_TESTS=ON",
                        "--compile-no-warning-as-error"], check=True, stdout=subprocess.DEVNULL)
    targets = ["each_host"] if "commit" in variant else ["each_host", "compare_estimators", *TESTS]
    made = subprocess.run(["ninja", "-C", folder, f"-j{jobs}", *targets], capture_output=True, text=True)
    if made.returncode != 0:
        raise SystemExit(made.stdout[-4000:])
    return folder


def shape_errors(folder: Path) -> dict[str, int]:
    """The estimator's p99 on each shape of delay, and on each recording."""
    command = [str(folder / "experiments/compare_estimators"), "--product"]
    recordings = sorted(map(str, (ROOT / "experiments/estimators/recorded").glob("*.txt")))
    tables = "".join(subprocess.check_output(each, text=True) for each in (command, command + recordings))
    return {shape: int(p99) for shape, p99 in re.findall(r"\| (.*) \| (\d+) / ", tables)}


def changed_shapes(errors: dict[str, int], first: dict[str, int]) -> str:
    return "; ".join(f"{shape} {first[shape]} to {p99}" for shape, p99 in errors.items()
                     if abs(p99 - first[shape]) > max(15, first[shape] / 5))


def failed_tests(folder: Path) -> list[str]:
    runs = (subprocess.run([folder / "tests" / name], capture_output=True, text=True) for name in TESTS)
    output = "".join(run.stdout for run in runs)
    return sorted(set(re.findall(r"^\[  FAILED  \] \S*\.(\w+)", output, re.MULTILINE)))


def run(program: Path, load: str, seed: int, jobs: int) -> list[Report]:
    """`load` is SCENARIO:HOSTS, or SCENARIO:HOSTS:paths or :faults."""
    scenario, hosts, *drawn = load.split(":")
    share = max(int(hosts) // (4 * jobs), 1)

    def part(first: int) -> list[str]:
        count = min(share, int(hosts) - first)
        command = [str(program), f"scenarios/{scenario}.toml", str(seed + first), str(count), *drawn]
        return subprocess.check_output(command, cwd=ROOT, text=True).splitlines()

    with ThreadPoolExecutor(jobs) as pool:
        return [json.loads(line) for lines in pool.map(part, range(0, int(hosts), share)) for line in lines]


def worst(reports: list[Report], figure: str) -> list[int]:
    return sorted(report["worst"][figure]["value"] for report in reports if figure in report["worst"]) or [0]


def spread(values: list[int], scale: float = 1) -> str:
    """The median, the 90th percentile and the largest."""
    return " / ".join(f"{values[int(share * (len(values) - 1))] * scale:.0f}" for share in (0.5, 0.9, 1))


def against(reports: list[Report], first: list[Report]) -> str:
    """How many guests' worst errors are over 100 ns better, and worse, than with the first variant."""
    def errors(hosts: list[Report]) -> list[int | None]:
        return [(guest.get("error_ns") or {}).get("worst") for host in hosts for guest in host["guests"]]

    changes = [new - old for new, old in zip(errors(reports), errors(first)) if new and old]
    return f"{sum(change < -100 for change in changes)}, {sum(change > 100 for change in changes)}"


def summary(reports: list[Report]) -> list[object]:
    return [
        len(reports),
        sum(not report["held"] for report in reports),
        sum(count > 0 for count in worst(reports, "avoidable_dropouts")),
        sum(guest["dropouts"] for report in reports for guest in report["guests"]),
        f"{statistics.mean(worst(reports, 'outside_synced_ns')) / 1e9:.2f}",
        spread(worst(reports, "recovery_ns"), 1e-6),
        spread(worst(reports, "error_p99_ns")),
        spread(worst(reports, "error_worst_ns")),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="of variants; all by default")
    parser.add_argument("--variants", type=Path, default=HERE / "variants.toml")
    parser.add_argument("--load", action="append", help="SCENARIO:HOSTS[:paths|faults]; may be repeated")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--scratch", type=Path, default=ROOT / "build/policies", help="also gets the reports")
    options = parser.parse_args()
    variants: dict[str, Any] = {"product": {}} | tomllib.loads(options.variants.read_text())
    print("|", " | ".join(COLUMNS), "|\n" + "|---" * len(COLUMNS) + "|")
    tree = read_tree()
    first: dict[str, list[Report]] = {}
    first_errors: dict[str, int] = {}
    for name in options.names or variants:
        folder = build(tree, variants[name], options.scratch, options.jobs)
        for load in options.load or ["paths:2000:paths"]:
            reports = run(folder / "experiments/each_host", load, options.seed, options.jobs)
            (options.scratch / f"{name}-{Path(load.split(':')[0]).name}.json").write_text(json.dumps(reports))
            cells = [name, load, *summary(reports), against(reports, first.setdefault(load, reports))]
            print("|", " | ".join(map(str, cells)), "|")
        if "commit" in variants[name]:
            continue  # Its shapes and tests were others.
        errors = shape_errors(folder)
        first_errors = first_errors or errors
        shapes = changed_shapes(errors, first_errors)
        print(f"| {name} | shapes: {shapes} | fails:", *failed_tests(folder), "|", flush=True)


if __name__ == "__main__":
    main()
