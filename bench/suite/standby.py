"""What a standby costs beside a healthy daemon: CPU time, needless turns and controllers' hold-ups."""

import struct
import time
from contextlib import ExitStack

from by_hand import cpu_seconds, guest_options
from controllers import LOST_CYCLE_US, MOST_HOLD_UP_US, HoldUp
from figures import Figure, Outcome
from full_host import FullHost, Layout
from goals import STEADY_S, collapse, settle, watched_host
from harness import Rig
from scheduling import WEIGHTY, confined
from watch import PATIENCE_S, now

TICKS_PER_S = 128


def ticks_served(host: FullHost) -> int:
    """See protocol/records/duty.h."""
    return int(struct.unpack_from("<56xQ", (host.shared / "regions/daemon.notes").read_bytes())[0])


def hold_up_figures(name: str, held: list[list[HoldUp]], target: int | None = None) -> list[Figure]:
    return [Figure(f"hold-ups by the {name}, over {limit} us",
                   sum(each.cotimes_us > limit for loop in held for each in loop), target=target,
                   column=f"{name} {limit}") for limit in (LOST_CYCLE_US, MOST_HOLD_UP_US)]


def idle_standby(layout: Layout, rig: Rig) -> Outcome:
    with ExitStack() as stack:
        host, watch = watched_host(rig, stack, layout, guest_options(rig, "own", ring=False))
        standby = host.launch([*WEIGHTY, *confined(host.daemons_cores, real_time=True),
                               *host.command("cotime-host", "--standby")], {})
        if watch.wait_until_synced(booted := host.boot(), PATIENCE_S) is None:
            return collapse(host, watch, booted)
        settle(host)

        start, used, ticks = now(), cpu_seconds(standby.pid), ticks_served(host)
        time.sleep(rig.seconds or STEADY_S)
        end, used, ticks = now(), cpu_seconds(standby.pid) - used, ticks_served(host) - ticks
        figures = [Figure("the standby's CPU", 100 * used / (end - start), "%", 2, column="CPU"),
                   Figure("ticks that it served", 100 * ticks / TICKS_PER_S / (end - start), "%",
                          column="served"), *watch.availability(start, end)]
        if host.controllers:
            figures += hold_up_figures("standby", host.controllers.hold_ups(start, end, {standby.pid}), 0)
            figures += hold_up_figures("daemon", host.controllers.hold_ups(start, end, {host.daemon.pid}))
        ended = ["the standby ended early"] * (standby.poll() is not None)
        outcome = Outcome(figures, broken=ended) + watch.outcome() + host.deaths()
    return outcome
