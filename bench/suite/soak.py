"""Memory over 30 minutes, while the programs do everything that allocates."""

import signal
import subprocess
import time
import urllib.request

from by_hand import Host, memory_mib, running_host
from figures import Figure, Outcome
from harness import Rig, scratch_address

GUESTS = 24
MINUTES = 30
TURNS_A_MINUTE = 4
WARM_UP_MINUTES = 5


def exercise(host: Host, metrics: str) -> None:
    """A scrape, every guest's status and save, an agent's crash, and an outage that every guest logs."""
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{metrics}/metrics").read()
    for clock in host.clocks:
        for command in (["status"], ["calibration", "save"]):
            subprocess.run([host.rig.prefix / "bin/cotime", *command, "--clock", clock],
                           stdout=subprocess.DEVNULL, check=True)
    host.kill(host.agents[:1])
    host.revive()
    host.daemon.send_signal(signal.SIGSTOP)
    time.sleep(2)
    host.daemon.send_signal(signal.SIGCONT)


def soak(rig: Rig) -> Outcome:
    metrics = scratch_address()
    daemon: list[float] = []  # At the end of each minute.
    agents: list[list[float]] = []
    with running_host(rig, GUESTS, metrics=metrics) as host:
        with host.sampled():
            start = time.monotonic()
            for turn in range(1, MINUTES * TURNS_A_MINUTE + 1):
                exercise(host, metrics)
                time.sleep(max(1, start + turn * 60 / TURNS_A_MINUTE - time.monotonic()))
                if turn % TURNS_A_MINUTE == 0:
                    daemon.append(memory_mib(host.daemon, "VmRSS"))
                    agents.append([memory_mib(agent, "VmRSS") for agent in host.agents[1:]])
        warm = WARM_UP_MINUTES - 1
        since = f"growth after minute {WARM_UP_MINUTES}"
        agent_growth = max(last - first for first, last in zip(agents[warm], agents[-1]))
        figures = [*host.memory(), Figure(f"daemon's {since}", daemon[-1] - daemon[warm], "MiB"),
                   Figure(f"an agent's {since}, most", agent_growth, "MiB")]
        by_minute = {"daemon_mib": daemon, "largest_agent_mib": [max(minute) for minute in agents]}
        return Outcome(figures, raw={"by_minute": by_minute}) + host.judge()
