#!/usr/bin/python3
"""Measures one real Prometheus that scrapes a whole fleet, all on this machine's loopback.

The exposition, the HTTP servers, the rules and the dashboard's queries are the shipped ones. The guests'
reports are made up. Use --speed 1 for the load at the real scrape interval, and a higher speed to gather the
dashboard's full hour of samples sooner.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from prometheus import SOURCE, Prometheus, dashboard_panels, free_addresses


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def report_scrapes(prometheus: Prometheus, range_s: int) -> None:
    window = f"[{prometheus.span(range_s)}]"
    hosts = prometheus.api("query", query=f"scrape_duration_seconds{window}")["result"]
    durations = sorted(float(value) * 1000 for host in hosts for _, value in host["values"])
    failed = prometheus.value(f"count_over_time(up{window}) - sum_over_time(up{window})")
    print(f"series            {prometheus.api('status/tsdb')['headStats']['numSeries']}")
    print(f"scrapes           {len(durations)}, of which {failed:.0f} failed")
    print(f"scrape time       p50 {statistics.median(durations):.0f} ms, "
          f"p99 {durations[len(durations) * 99 // 100]:.0f} ms, worst {durations[-1]:.0f} ms")
    groups = prometheus.api("rules")["groups"]
    print(f"rule evaluation   {sum(group['evaluationTime'] for group in groups) * 1000:.0f} ms in all")


def report_dashboard(prometheus: Prometheus, host: str, range_s: int) -> None:
    print(f"\n{'panel':34} series  median ms  worst ms")
    for panel in dashboard_panels():
        times = []
        for _ in range(5):
            start = time.monotonic()
            series = prometheus.draw(panel, host, range_s)
            times.append((time.monotonic() - start) * 1000)
        print(f"{panel['title']:34} {series:6} {statistics.median(times):10.0f} {max(times):9.0f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=SOURCE / "build")
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--guests", type=int, default=24)
    parser.add_argument("--minutes", type=int, default=60, help="of samples, at one every 15 s")
    parser.add_argument("--speed", type=int, default=10, help="how many times faster than real time")
    options = parser.parse_args()
    range_s = options.minutes * 60

    own_address, *addresses = free_addresses(options.hosts + 1)
    hosts = {f"host-{number:03}": address for number, address in enumerate(addresses)}
    with ExitStack() as stack:
        regions = stack.enter_context(tempfile.TemporaryDirectory(prefix="cotime-bench-", dir="/dev/shm"))
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cotime-bench-")))
        fleet = stack.enter_context(
            subprocess.Popen([options.build / "bench/fleet_hosts", regions, str(options.guests), *addresses]))
        stack.callback(fleet.kill)
        prometheus = Prometheus(folder, own_address, hosts, options.speed)
        stack.callback(prometheus.stop)

        deadline = time.monotonic() + 120
        while prometheus.value("sum(up)") < options.hosts:
            if time.monotonic() > deadline:
                sys.exit("Prometheus did not reach every host")
            time.sleep(1)
        pid = prometheus.process.pid
        before = cpu_seconds(pid)
        time.sleep(range_s / options.speed)
        cores = (cpu_seconds(pid) - before) / (range_s / options.speed)

        print(f"{options.hosts} hosts x {options.guests} guests, "
              f"{options.minutes} min at speed {options.speed}")
        report_scrapes(prometheus, range_s)
        print(f"Prometheus        {cores:.2f} cores, {peak_mib(pid):.0f} MiB at most")
        report_dashboard(prometheus, "host-000", range_s)
        print(f"\nwith the queries  {peak_mib(pid):.0f} MiB at most")

        troubled = list(hosts)[::100]
        expected = ({("CotimeGuestDroppedOut", host, "cell-00") for host in troubled}
                    | {("CotimeGuestSilent", host, "cell-01") for host in troubled})
        # These hosts have no standby.
        wrong = {alert for alert in prometheus.firing() if alert[0] != "CotimeStandbyMissing"} ^ expected
        print(f"alerts            {len(expected)} expected; missing or false: {sorted(wrong) or 'none'}")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
