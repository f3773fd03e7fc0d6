"""A random schedule for a run by hand. Half of the faults come during a pause or an outage."""

import random

WHOLE_HOST = {"host", "regions", "ring", "memory", "disks", "alarm"}
OUTAGES = [{"kind": kind, "process": who} for kind in ("kill", "hang") for who in ("host", "agent")]
SIGNALS = [*OUTAGES, {"kind": "kill", "process": "guest"}, {"kind": "pause"}, {"kind": "pause", "mark": True}]
SIGNALS += [{"kind": "mark"}]
FILES = ["region", "ring", "page"]
FOLDERS = ["regions", "page_folder"]
LOSSES = [{"kind": "delete", "what": what} for what in FILES + FOLDERS]
LOSSES += [{"kind": "replace", "what": what} for what in FILES]
LOSSES += [{"kind": "truncate", "what": what} for what in FILES]
WIPES = [{"kind": "disk", "side": side, "fault": "wiped"} for side in ("guest", "host")]
FILLS = [{"kind": "full", "what": what} for what in ("memory", "disks")]
REMOUNTS = [{"kind": "remount", "what": what} for what in FOLDERS]
HUNG_DISKS = [{"kind": "disk", "side": side, "fault": "hung"} for side in ("guest", "host")]
COPIED = ["region", "page", "ceiling"]
STALE = [{"kind": kind, "what": what} for kind in ("replace", "truncate") for what in COPIED]
STALE += [{"kind": "disk", "side": side, "fault": "rolled_back"} for side in ("guest", "host")]
# Several tools at once, a marker with no date, and both kinds at once.
MARKERS = [{"tools": 3}, {"tools": 0, "vmclock": True}, {"tools": 1, "vmclock": True}]
# Each is true of the real counter, and keeps the promised 400 ms. The first is the group's own.
SETTINGS = [{}, {"oscillator": "own"}, {"oscillator": "shared"}, {"envelope_step_ppm": 0.2}]
SETTINGS += [{"lane_floor_to_host_ns": 1}, {"sync_hz": 64}, {"max_unchecked_s": 10}]
UPSETS = [{"kind": "kill", "process": "agent", "settings": settings} for settings in SETTINGS]
UPSETS += [{**kind, **how} for kind in ({"kind": "mark"}, {"kind": "pause", "mark": True}) for how in MARKERS]
UPSETS += 5 * [{"kind": "alarm"}, {"kind": "kill", "process": "host", "new_timescale": True}]
UPSETS += [{**kind, "stale_s": None} for kind in STALE]
# A namespace cannot put a clock below zero, so the machine must have been up for a minute.
SHIFTS_S = [0, 0, -60, 3600]


def menu(may_fill, is_root, mixed):
    """An older release has known faults where files are lost, and those would hide what a mix does."""
    if mixed:
        return 2 * SIGNALS + WIPES
    return 2 * SIGNALS + WIPES + LOSSES + UPSETS + FILLS * may_fill + (REMOUNTS + 3 * HUNG_DISKS) * is_root


def ordinary():
    """What any plant meets: programs that are killed, paused or hung, and disks that fail."""
    old = [{**kind, "stale_s": None} for kind in STALE if kind["kind"] == "disk"]
    return 2 * SIGNALS + WIPES + old + HUNG_DISKS


def slow(kind):
    return kind["kind"] == "full" or kind.get("fault") == "hung"


def random_faults(seconds, guests, seed, kinds, shifts_s=(0,), every_s=4):
    draw, at = random.Random(seed), 2

    def fault(kind, start, lasts, some):
        event = {"process": "guest", **kind, "at": start}
        event["until"] = start + lasts * (slow(event) or event["kind"] in ("kill", "hang", "pause", "alarm"))
        event |= {"stale_s": min(0.02 * 1000 ** draw.random(), start - 1)} if "stale_s" in event else {}
        event |= {"shift_s": draw.choice(shifts_s)} if event.get("mark") or event["kind"] == "mark" else {}
        event |= {"share": draw.choice([0, 0, 0.5, draw.random()])} if event["kind"] == "truncate" else {}
        return event | ({} if WHOLE_HOST & {*map(str, event.values())} else some)

    while (at := at + draw.expovariate(1 / every_s)) < seconds - 12:
        first = draw.randrange(guests)
        some = {"guests": f"{first}-{draw.choice([first, draw.randrange(first, guests)])}"}
        pause = {"kind": "pause", "mark": draw.random() < 0.7}
        around = draw.choice([None, None, pause, draw.choice(OUTAGES)])
        if around:
            yield fault(around, at, draw.uniform(0.5, 3), some)
        for _ in range(draw.randint(1, 3) if around else 1):
            kind = draw.choice(kinds)
            lasts = draw.uniform(2, 8) if slow(kind) else 0.02 * 300 ** draw.random()
            yield fault(kind, at + bool(around) * draw.uniform(0, 0.5), lasts, some)


def rollouts(seconds):
    """The host goes to the new release and back, again and again. A guest cannot, while it runs."""
    for turn, at in enumerate(range(5, int(seconds) - 10, 5)):
        release = ("new", "older")[turn % 2]
        yield {"kind": "swap", "process": "host", "release": release, "at": at, "until": at}
