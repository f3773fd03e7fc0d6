#!/usr/bin/python3
"""Runs chrony, ptp4l and cotime in turn on the same cores, with no faults, and prints their figures as JSON.

Everything runs in namespaces of its own, where no process can set the machine's clock. It needs no root.
"""

import argparse
import ctypes
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from contenders import Chrony, Contender, Cotime, Ptp4l, Sample

SOURCE = Path(__file__).resolve().parents[2]
NAMES = ["chrony-plain", "chrony-tuned", "ptp4l", "cotime", "cotime-own", "cotime-ring", "cotime-poll"]
SAMPLING_PERIOD_S = 0.02
CPU_SECONDS = 2


def unpack(package: str) -> Path:
    return Path(subprocess.check_output([SOURCE / "scripts/unpack", package], text=True).strip())


def make_network(clients: int) -> None:
    """Gives each client a namespace and a veth pair to ours."""
    subprocess.run(["mount", "-t", "tmpfs", "peers", "/run"], check=True)
    for n in range(clients):
        for command in (f"netns add client{n}",
                        f"link add to{n} up type veth peer name eth0 netns client{n}",
                        f"address add 192.168.{n}.1/24 dev to{n}",
                        f"-n client{n} address add 192.168.{n}.2/24 dev eth0",
                        f"-n client{n} link set eth0 up"):
            subprocess.run(["ip", *command.split()], check=True)


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


def cpu_percent(contender: Contender) -> dict[str, float]:
    """Taken while no peer is being asked for samples, since answering costs it CPU."""
    before = [cpu_seconds(process.pid) for process in contender.processes]
    time.sleep(CPU_SECONDS)
    used = [100 * (cpu_seconds(process.pid) - earlier) / CPU_SECONDS
            for process, earlier in zip(contender.processes, before)]
    return {"server": round(used[0], 1), "clients": round(sum(used[1:]), 1), "total": round(sum(used), 1)}


def worst_client(clients: list[list[Sample]], value: Callable[[Sample], float]) -> dict[str, int] | None:
    """Each figure is that of whichever client is worst at it."""
    if not all(clients):
        return None
    ordered = [sorted(map(value, samples)) for samples in clients]
    return {name: round(max(values[int(share * (len(values) - 1))] for values in ordered))
            for name, share in (("p50", 0.5), ("p99", 0.99), ("worst", 1))}


def measure(contender: Contender, settle_s: float, measure_s: float) -> dict[str, object]:
    contender.start_server()
    time.sleep(1)
    launched = []
    for client in contender.clients:
        launched.append(time.monotonic())
        contender.start_client(client)

    synced_after: dict[int, float] = {}
    kept: list[list[Sample]] = [[] for _ in contender.clients]
    while (now := time.monotonic()) < launched[-1] + settle_s + measure_s:
        for sample in contender.samples():
            if sample.claims_sync and abs(sample.error_ns) <= 1000:
                synced_after.setdefault(sample.client, time.monotonic() - launched[sample.client])
            if now >= launched[-1] + settle_s:
                kept[sample.client].append(sample)
        time.sleep(SAMPLING_PERIOD_S)
    if any(process.poll() is not None for process in contender.processes):
        sys.exit(f"a process ended early:\n{(contender.folder / 'log').read_text()[-2000:]}")

    figures: dict[str, object] = {
        "error_ns": worst_client(kept, lambda sample: abs(sample.error_ns)),
        "time_to_sync_s": round(max(synced_after.values()), 3) if len(synced_after) == len(kept) else None,
        "cpu_percent": cpu_percent(contender),
        "fewest_samples": min(map(len, kept)),
    }
    if isinstance(contender, Cotime):
        figures["error_far_end_ns"] = worst_client(kept, lambda s: abs(s.error_ns) + s.uncertainty_ns)
        figures["breaches"] = contender.breaches.read_text().splitlines()[:5]
        figures["bound_ns"] = worst_client(kept, lambda sample: sample.bound_ns or 0)
        figures["samples_not_synced"] = sum(not each.claims_sync for samples in kept for each in samples)
    return figures


def make_contender(name: str, arguments: argparse.Namespace) -> Contender:
    folder = Path("/run") / name
    folder.mkdir()
    family, _, variant = name.partition("-")
    if family == "chrony":
        return Chrony(folder, arguments.clients, unpack("chrony") / "usr/sbin/chronyd", variant == "tuned")
    if family == "ptp4l":
        return Ptp4l(folder, arguments.clients, unpack("linuxptp") / "usr/sbin/ptp4l")
    host_options = ["--mode", variant] if variant == "poll" else []
    guest_options = {"ring": ["--transport", "ring"], "own": ["--oscillator", "own"]}.get(variant, [])
    return Cotime(folder, arguments.clients, arguments.build.resolve(), host_options, guest_options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=SOURCE / "build", help="built with -DCOTIME_TESTS=ON")
    parser.add_argument("--clients", type=int, choices=range(1, 256), default=24, metavar="N")
    parser.add_argument("--settle", type=float, default=6, help="seconds before errors count")
    parser.add_argument("--seconds", type=float, default=30, help="for which each one's errors count")
    parser.add_argument("--only", nargs="+", choices=NAMES, default=NAMES[:4])
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()

    if not arguments.inside:
        # Out here there is still a network to fetch them by.
        roots = [unpack("chrony"), unpack("linuxptp")]
        os.environ["LD_LIBRARY_PATH"] = ":".join(f"{root}/usr/lib/x86_64-linux-gnu" for root in roots)
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount-proc", "--pid", "--kill-child",
                              sys.executable, "-B", __file__, *sys.argv[1:], "--inside"])
    if os.getpid() != 1:
        parser.error("--inside is for this script's own use")

    make_network(arguments.clients)
    results = {}
    for name in dict.fromkeys(arguments.only):
        print(f"measuring {name}", file=sys.stderr)
        contender = make_contender(name, arguments)
        results[name] = measure(contender, arguments.settle, arguments.seconds)
        contender.stop()
    print(json.dumps({"clients": arguments.clients, "seconds": arguments.seconds,
                      "cores": len(os.sched_getaffinity(0)), "results": results}, indent=2))


if __name__ == "__main__":
    main()
