"""24 guests on the real counter ride out the death of their daemon, or of their agents."""

import time

from by_hand import running_host
from figures import Figure, Outcome
from rig import Rig, Variant
from samples import SYNCED


def outage(exchanging_s: float, outage_s: float, victims: str, rig: Rig) -> Outcome:
    """Every reading from the second second on is judged. The settings are the defaults, if they allow it."""
    start = time.monotonic()
    variant = Variant(max_unchecked_s="3600" if outage_s > 30 else None)
    with running_host(rig, 24, variant, pinned=False) as host:
        with host.sampled():
            time.sleep(exchanging_s - (time.monotonic() - start))
            host.kill([host.daemon] if victims == "daemon" else host.agents)
            time.sleep(outage_s)
        status: dict[int, int] = {}
        dropouts = widest = worst = 0
        with (host.disk / "readings").open() as lines:
            for guest, now, error, _, bound in (map(int, line.split()) for line in lines if line[-1] == "\n"):
                dropouts += status.get(guest) == SYNCED and now != SYNCED
                status[guest] = now
                widest, worst = max(widest, bound), max(worst, abs(error) if now == SYNCED else 0)
        return Outcome([Figure("dropouts of all guests", dropouts, "", 0),
                        Figure("widest bound", widest, "ns"),
                        Figure("true error, worst, by the bracket's middle", worst, "ns")]) + host.judge()
