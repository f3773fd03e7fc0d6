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
WAITS = {"cotime_wait_until": "wait"}


def application(rig: Rig, program: str) -> Any:
    return json_from(SOURCE / "bench/with-clock", rig.prefix, rig.prefix / "bench" / program)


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


def python(rig: Rig) -> Outcome:
    costs = json_from(SOURCE / "bench/with-clock", rig.prefix, "env",
                      f"PYTHONPATH={rig.prefix}/lib/python3/dist-packages", sys.executable, "-B",
                      SOURCE / "bench/python/calls.py")
    targets = {name: 300 if name == "now" else 100 if "array" in name else None for name in costs}
    return Outcome([Figure(f"Python {name}", cost, "ns", targets[name]) for name, cost in costs.items()],
                   True, raw={"python": costs})


def actuator(rig: Rig) -> Outcome:
    report = application(rig, "bench_actuator")
    figures = []
    for run in report["runs"]:
        rate = f"{1e9 / run['period_ns']:.0f} Hz"
        spin, sleep = run["spin"], run["sleep"]
        waits = {name: run[key] for key, name in WAITS.items() if key in run}
        for name, wait in waits.items():
            figures += [Figure(f"{name} at {rate}, {key[:3]} lateness", wait[key], "ns", spin[key] + 1000,
                               f"spin {spoken(spin[key])}, sleep {spoken(sleep[key])}")
                        for key in ("p50_ns", "p99_ns")]
            figures.append(Figure(f"{name} at {rate}, CPU", 100 * wait["cpu_share"], "%",
                                  beside=f"spin {spoken(100 * spin['cpu_share'])}"))
            if "share_over_1us" in wait:
                figures.append(Figure(f"{name} at {rate}, over 1 us late", 100 * wait["share_over_1us"], "%",
                                      beside=f"spin {spoken(100 * spin['share_over_1us'])}"))
    if skew := report.get("skew"):
        figures += [Figure(f"skew between four threads, {key[:3]}", skew["cotime_wait_until"][key], "ns",
                           beside=f"spin {spoken(skew['spin'][key])}") for key in ("p50_ns", "p99_ns")]
    notice = report["untrusted_after"]
    figures.append(Figure("UNTRUSTED after a marker, worst", notice["worst_ns"] / 1000, "us", 1000,
                          f"its own p99 {spoken(notice['p99_ns'] / 1000)}"))
    early = any(run["cotime_wait_until"]["least_ns"] < 0 for run in report["runs"])
    return Outcome(figures, True, ["a wait returned early"] * early, {"actuator": report})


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
