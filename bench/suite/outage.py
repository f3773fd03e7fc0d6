"""24 guests on the real counter ride out the death of their daemon, or of their agents."""

import time

from by_hand import running_host
from figures import Figure, Outcome, spoken
from harness import Rig

DEFAULT_MAX_UNCHECKED_S = 30
LONGEST_MAX_UNCHECKED_S = 3600
STALEST_S = 0.25  # The last exchange is up to a period old, and the reports take another to gather.


def outage(exchanging_s: float, outage_s: float, victims: str, rig: Rig) -> Outcome:
    """The settings are the defaults, if they allow so long an outage. The victims come back at its end."""
    start = time.monotonic()
    raised = outage_s > DEFAULT_MAX_UNCHECKED_S
    most_s = LONGEST_MAX_UNCHECKED_S if raised else DEFAULT_MAX_UNCHECKED_S
    with running_host(rig, 24, ["--max-unchecked-s", str(most_s)] * raised) as host:
        with host.sampled():
            time.sleep(exchanging_s - (time.monotonic() - start))
            reports = host.reports()
            host.kill([host.daemon] if victims == "daemon" else host.agents)
            time.sleep(outage_s)
            host.revive()
            time.sleep(2)
        trip = max(guest["round_trip_ns"] for guest in reports)
        due = min(2 * exchanging_s, most_s - STALEST_S)  # For a best round trip of up to 400 ns.
        margin = min(guest["holdover_margin_ns"] for guest in reports) / 1e9
        return Outcome([Figure("SYNCED ahead at the kill, worst guest", margin, "s", due,
                               f"the slowest last round trip {spoken(trip)} ns", higher_is_better=True),
                        ]) + host.judge()
