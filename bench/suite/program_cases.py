"""The cases that have a benchmark program of their own, whose figures are set beside their targets here."""

import sys
import time
from typing import Any

from by_hand import running_host
from figures import Figure, Outcome, spoken
from harness import SOURCE, Rig, json_from

# The least worst error of chrony and ptp4l, in any tuning, on the same model under clknetsim.
BEST_PEER_NS = {"calm": 16, "stalls": 14, "hidden_square_to_host": 106, "silent_30s": 213}
BEST_PEER_BACK_S = 0.05  # After a frozen pause, by stepping.


def application(rig: Rig, program: str, *options: str) -> Any:
    return json_from(SOURCE / "bench/with-clock", rig.prefix, rig.prefix / "bench" / program, *options)


def reads(rig: Rig) -> Outcome:
    """It only measures. The `calls` row checks the answers of the same calls."""
    report = application(rig, "bench_reads")
    figures = []
    for run in report["runs"]:
        threads = f"{run['threads']} thread{'s' * (run['threads'] > 1)}"
        now, peer, floor = run["cotime_now"], run["clock_gettime"], run["ordered_counter"]
        figures += [
            Figure(f"cotime_now, {threads}", now["ns"], "ns", 1.1 * peer["ns"],
                   f"clock_gettime {spoken(peer['ns'])}, ordered rdtsc {spoken(floor['ns'])}"),
            Figure(f"cotime_now, {threads}, p99.99", now["p99_99_ns"], "ns",
                   beside=f"clock_gettime {spoken(peer['p99_99_ns'])}"),
            Figure(f"cotime_stamp_now, {threads}", run["cotime_stamp_now"]["ns"], "ns",
                   beside=f"bare rdtsc {spoken(run['unordered_counter']['ns'])}")]
    return Outcome(figures, raw={"reads": report})


def read_ratios(rig: Rig) -> Outcome:
    """Of any release, with 1, 4 and 16 threads. They share a handle, or have an observer each."""
    report = json_from(SOURCE / "bench/with-clock", rig.prefix, *rig.tool("bench_reads"))
    kinds = (("a read", "now", 1.25), ("a read with UTC", "utc", 1.7),
             ("an observer's read", "observer", 1.25))
    figures = [Figure(f"{name} over clock_gettime, from {run['threads']}",
                      run[f"{key}_over_clock_gettime"], "", target, column=f"{key}-{run['threads']}")
               for name, key, target in kinds for run in report["runs"] if f"{key}_over_clock_gettime" in run]
    paced = report["paced"][-1]
    figures.append(Figure(f"a read by {paced['members']} members, {paced['hertz']:,} a second each",
                          paced["cotime_now_mean_ns"], "ns", 110,
                          f"timing it takes {spoken(paced['nothing_mean_ns'])}", column="paced"))
    return Outcome(figures, raw={"reads": report})


def calls(state: str, rig: Rig) -> Outcome:
    """The program fails if an answer is wrong."""
    with running_host(rig, 1, ["--oscillator", "own"] * (state == "holdover")) as host:
        time.sleep(6 * (state == "outage"))  # It then stays SYNCED for as long as the program runs.
        if state != "synced":
            host.kill(host.agents)
        time.sleep({"outage": 1, "holdover": 3}.get(state, 0))
        if state == "unbounded":
            host.mark_all()
        costs = json_from("env", f"COTIME_CLOCK={host.clocks[0]}", rig.prefix / "bench/bench_calls")
    return Outcome([Figure(name, cost, "ns") for name, cost in costs.items()], True)


def python_application(rig: Rig, program: str) -> Any:
    return json_from(SOURCE / "bench/with-clock", rig.prefix, "env",
                     f"PYTHONPATH={rig.prefix}/lib/python3/dist-packages", sys.executable, "-B",
                     SOURCE / "bench/python" / program)


def loops(rig: Rig) -> Outcome:
    """Kernel stamps and event loops in each language. The programs fail if an answer is wrong."""
    costs = application(rig, "bench_loops") | python_application(rig, "loops.py")
    targets = {"C from_kernel of 50": 2000, "C++ epoll, median lateness": 1000}
    return Outcome([Figure(name, cost, "ns", targets.get(name)) for name, cost in costs.items()], True)


def python(rig: Rig) -> Outcome:
    costs = python_application(rig, "calls.py")
    targets = {name: 300 if name == "now" else 100 if "array" in name else None for name in costs}
    return Outcome([Figure(f"Python {name}", cost, "ns", targets[name]) for name, cost in costs.items()],
                   True, raw={"python": costs})


def actuator(rig: Rig) -> Outcome:
    report = application(rig, "bench_actuator", "--json")  # It fails if a tick comes twice or early.
    figures = []
    for trial, rows in report["trials"].items():
        for name in ("cotime_wait_until", "cycle, backup", "cycle, race"):
            for key, what in (("share_apart", "over 100 us apart"), ("cpu_share", "CPU")):
                if rows and name in rows:
                    spin, sleep = (spoken(100 * rows[peer][key]) for peer in ("spin", "clock_nanosleep"))
                    figures.append(Figure(f"{trial}, {name}, {what}", 100 * rows[name][key], "%",
                                          beside=f"spin {spin}, sleep {sleep}"))
    notice = report["untrusted_after"]
    figures.append(Figure("UNTRUSTED after a marker, worst", notice["worst_ns"] / 1000, "us", 1000,
                          f"its own p99 {spoken(notice['p99_ns'] / 1000)}"))
    return Outcome(figures, True, [], {"actuator": report})


def peers(rig: Rig) -> Outcome:
    rivals, own = ["chrony-plain", "chrony-tuned", "ptp4l"], ["cotime", "cotime-own"]
    report = json_from(SOURCE / "bench/peers/peers.py", "--build", rig.prefix, "--seconds", "10",
                       "--only", *rivals, *own)
    results = report["results"]
    p99 = {name: each["error_ns"] and each["error_ns"]["p99"] for name, each in results.items()}
    sync = {name: each["time_to_sync_s"] and 1000 * each["time_to_sync_s"] for name, each in results.items()}
    cpu = {name: each["cpu_percent"]["total"] for name, each in results.items()}

    def against_best(what: str, values: dict[str, Any], unit: str, share: float, name: str) -> Figure:
        best = min(values[rival] for rival in rivals if values[rival] is not None)
        beside = ", ".join(f"{rival} {spoken(values[rival])}" for rival in rivals)
        return Figure(f"{name}: {what}", values[name], unit, share * best, beside)

    figures = [against_best(*row, name) for name in own
               for row in (("error, p99", p99, "ns", 0.5), ("time to sync", sync, "ms", 1),
                           ("CPU in all", cpu, "%", 1))]
    broken = [f"{name}: {results[name]['breaches'][0]}" for name in own if results[name].get("breaches")]
    return Outcome(figures, True, broken, {"peers": report})


def model(rig: Rig) -> Outcome:
    report = json_from(rig.prefix / "bench/bench_sync_model")
    rows, single = report["eight_exchanges_a_round"], report["one_exchange_a_round"]
    figures = [Figure(f"virtual time: {name}", row["worst_error_ns"], "ns", BEST_PEER_NS.get(name),
                      f"with one exchange a round {spoken(single[name]['worst_error_ns'])}")
               for name, row in rows.items() if name != "frozen_30s"]
    silent = report["silent_30s_over_seeds"]["eight_exchanges_a_round"]
    figures += [Figure("virtual time: silent_30s, median group", silent["cotime"]["median_ns"],
                       "ns", silent["regression"]["median_ns"],
                       f"target: chrony's method, same runs; oracle {silent['oracle']['median_ns']}"),
                Figure("virtual time: within 1 us after frozen_30s", rows["frozen_30s"]["within_1us_after_s"],
                       "s", BEST_PEER_BACK_S),
                Figure("virtual time: SYNCED while wrong",
                       sum(row["synced_while_wrong_s"] for row in rows.values()), "s", 0)]
    broken = [f"a promise broke on {name}"
              for table in (rows, single) for name, row in table.items() if row["broken_promises"]]
    return Outcome(figures, True, broken, {"model": report})
