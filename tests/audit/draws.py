"""A random schedule for a run by hand. A third of the faults come during a pause of the same guests."""

import random

FILES = ["region", "regions", "ring", "page", "page_folder"]
WHOLE_HOST = {"host", "regions", "ring", "memory", "disks"}


def kinds(may_fill):
    signals = [{"kind": kind, "process": who} for kind in ("kill", "hang") for who in ("host", "agent")]
    signals += [{"kind": "kill", "process": "guest"}, {"kind": "pause"}, {"kind": "pause", "mark": True}]
    losses = [{"kind": "delete", "what": what} for what in FILES]
    losses += [{"kind": "disk", "side": side, "fault": "wiped"} for side in ("guest", "host")]
    fills = [{"kind": "full", "what": what} for what in ("memory", "disks") if may_fill]
    return 2 * signals + [{"kind": "mark"}] + losses + fills


def random_faults(seconds, guests, seed, may_fill):
    draw, at = random.Random(seed), 2
    while (at := at + draw.expovariate(1 / 3)) < seconds - 12:
        first = draw.randrange(guests)
        some = {"guests": f"{first}-{draw.choice([first, draw.randrange(first, guests)])}"}
        paused = draw.random() < 1 / 3
        if paused:
            pause = {"at": at, "until": at + draw.uniform(0.5, 3), "mark": draw.random() < 0.7}
            yield {"kind": "pause", "process": "guest", **pause, **some}
        for _ in range(draw.randint(1, 3) if paused else 1):
            event = {"process": "guest", **draw.choice(kinds(may_fill))}
            start = at + paused * draw.uniform(0, 0.5)
            lasts = draw.uniform(2, 8) if event["kind"] == "full" else 0.02 * 300 ** draw.random()
            lasts *= event["kind"] not in ("mark", "delete", "disk")
            event |= {} if WHOLE_HOST & {*event.values()} else some
            yield {**event, "at": start, "until": start + lasts}
