"""A host with no idle core. Any release can be measured on it, with its default settings.

Each guest, each loop outside a guest and the daemon is a session, and so a scheduling group.
"""

import os
import random
import select
import signal
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from applications import Applications, Work, plant_mix
from by_hand import Gate, Host, Process
from controllers import Controllers, Loop
from figures import Outcome
from harness import Rig
from scheduling import TOP_PRIORITY, WEIGHTY, confined, loop, permitted
from watch import now

PAUSE_S = 0.3
SLOW_DEATH_S = 0.2


@dataclass(frozen=True)
class Layout:
    """By default the guests roam beside an endless loop on each core, as the packages would run them."""

    guests: int
    cores: int  # A smaller machine gets as many guests for each core.
    busy_guests: bool = False  # Instead, each guest holds a loop, and is tied to a core.
    controllers: str = ""  # Instead, each core has a real-time loop. The phases are "staggered" or "drawn".
    free_cores: int = 0  # Further cores, which only the daemon may use.
    isolated: bool = False  # It may use no other.
    applications: bool = False
    busy_machine: bool = False  # For each of its cores, a loop that starts programs roams over them all.
    packaged_weight: bool = True
    real_time: str = "daemon"  # An agent in a VM cannot raise its vCPU's priority.


class FullHost(Host):
    """Its loads run at once. The daemon and the agents wait for boot()."""

    def __init__(self, rig: Rig, stack: ExitStack, layout: Layout, agent_options: Sequence[str]) -> None:
        inherited = sorted(os.sched_getaffinity(0))
        self.layout = layout
        full = max(1, min(layout.cores, len(inherited) - layout.free_cores))
        self.cores, self.other_cores = inherited[:full], inherited[full + layout.free_cores:]
        self.daemons_cores = inherited[full if layout.isolated else 0:full + layout.free_cores]
        self.packaged_weight = layout.packaged_weight if rig.packaged_weight is None else rig.packaged_weight
        self.real_time = rig.real_time or layout.real_time
        if self.packaged_weight and not permitted(WEIGHTY):
            raise PermissionError("this user may not give the packaged weight")
        if (self.real_time != "none" or layout.controllers) and not permitted(TOP_PRIORITY):
            raise PermissionError("this user may not give a real-time priority")

        super().__init__(rig, stack, layout.guests * len(self.cores) // layout.cores, agent_options, "off")
        self.applications = Applications(rig, self.shared)
        self.daemons_that_failed = 0
        self.guests_gate = self.gate()
        self.agents = [self.prepare_guest(guest, self.guests_gate, work if layout.applications else None)
                       for guest, work in enumerate(plant_mix(len(self.clocks)))]
        self.prepare_daemon()
        self.controllers = Controllers(self, self.loops()) if layout.controllers else None
        for core in () if layout.busy_guests or layout.controllers else self.cores:
            self.launch([*confined([core]), "sh", "-c", loop()], {})
        for _ in inherited if layout.busy_machine else ():
            self.launch([*confined(inherited), "sh", "-c", loop("/bin/true")], {})

    def loops(self) -> list[Loop]:
        drawn = self.layout.controllers == "drawn"
        return [Loop(core, 1000, 90, random.randrange(10**6) if drawn else 10**6 * turn // len(self.cores))
                for turn, core in enumerate(self.cores)]

    def prepare_guest(self, guest: int, gate: Gate, work: Work | None) -> Process:
        busy = self.layout.busy_guests
        beside = f"({loop()} &); " if busy else ""
        beside += self.applications.script(guest, self.clocks[guest], work) if work else ""
        cores = [self.cores[guest % len(self.cores)]] if busy else self.cores
        return self.launch_agent(guest, gate.wrapper(confined(cores, self.real_time == "all"), beside),
                                 gate.exit)

    def prepare_daemon(self) -> None:
        """For the next start_daemon()."""
        gate = self.daemons_gate = self.gate()
        wrapper = [*WEIGHTY * self.packaged_weight, *confined(self.daemons_cores, self.real_time != "none")]
        self.next_daemon = self.launch_daemon(gate.wrapper(wrapper), gate.exit)

    def start_daemon(self) -> float:
        start = now()
        self.daemon = self.next_daemon
        self.daemons_gate.open()
        return start

    def kill_daemon(self) -> None:
        """It is reaped only when the host ends. If it is slow to die, this prints where its threads wait."""
        with open(os.pidfd_open(self.daemon.pid), "rb", buffering=0) as ended:
            os.kill(self.daemon.pid, signal.SIGKILL)
            while not select.select([ended], [], [], SLOW_DEATH_S)[0]:
                with suppress(OSError):
                    waits = map(Path.read_text, Path(f"/proc/{self.daemon.pid}").glob("task/*/wchan"))
                    print("a killed daemon still waits in", *waits, file=sys.stderr)
        # At a real-time priority, reaping it could spin for a second on a thread of its that we preempted.
        ending = os.waitid(os.P_PID, self.daemon.pid, os.WEXITED | os.WNOWAIT)
        self.daemons_that_failed += ending is None or ending.si_status != signal.SIGKILL

    def boot(self) -> float:
        start = self.start_daemon()
        self.guests_gate.open()
        return start

    def signal_guests(self, number: int) -> None:
        for agent in self.agents:
            os.killpg(agent.pid, number)

    def pause(self) -> tuple[float, float]:
        """Returns when it began, and when the guests resumed."""
        began = now()
        self.signal_guests(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        self.mark_all()
        resumed = now()
        self.signal_guests(signal.SIGCONT)
        return began, resumed

    def restart(self) -> tuple[float, float]:
        """The guests would ride out a restart, so a pause makes each of them need the new daemon.

        Returns when that pause began, and when the daemon was launched.
        """
        self.kill_daemon()
        paused, _ = self.pause()
        return paused, self.start_daemon()

    def deaths(self) -> Outcome:
        dead = self.daemons_that_failed
        problems = [f"{dead} daemons ended by themselves; see {self.log.name}"] if dead else []
        problems += self.controllers.problems() if self.controllers else []
        return super().deaths() + Outcome(broken=problems)
