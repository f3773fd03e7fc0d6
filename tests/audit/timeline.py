"""What stood in a guest's way and when, from the faults as planned or as dealt. Times are in seconds."""

from math import inf
from typing import NamedTuple

# A fault lands a little after its planned time, and a new daemon or agent needs a moment to start.
SLACK = 0.15
# The documented limit: with more hidden delay than this in each exchange, no clean sample exists.
CLEAN_NS = 1300
# The agent makes a lost file again within this.
MENDED = 1
# A program starts, or refuses to, within this.
STARTED = 1
PREMISES = ("oscillator", "envelope_step_ppm", "lane_floor_to_host_ns")
DAMAGE = {"wiped", "truncated", "bit_flip", "cloned", "rolled_back"}
# The ways to lose a file of shared memory.
LOSSES = ("delete", "replace", "truncate", "remount")
SIMULATED_LOSSES = ("deleted", "replaced", "truncated", "remounted")


class Span(NamedTuple):
    at: float
    until: float
    what: str = ""

    def touches(self, at, until):
        return self.at <= until and at <= self.until


def merged(spans):
    result = []
    for span in sorted(spans):
        if result and span.at <= result[-1].until:
            result[-1] = result[-1]._replace(until=max(span.until, result[-1].until))
        else:
            result.append(span)
    return result


def outside(spans, end):
    """The parts of the run that none of the spans covers."""
    edges = [0, *(edge for span in merged(spans) for edge in span[:2]), end]
    return [Span(at, min(until, end)) for at, until in zip(edges[::2], edges[1::2]) if at < min(until, end)]


def selects(table, guest):
    parts = (part.split("-") for part in str(table.get("guests", guest)).split(","))
    return any(int(part[0]) <= guest <= int(part[-1]) for part in parts)


def as_loss(event):
    """The simulator's `file` event, in the words of a run by hand."""
    kind, what = dict(zip(SIMULATED_LOSSES, LOSSES))[event["fault"]], event["file"]
    if kind == "remount":
        what = "page_folder" if what == "page" else "regions"
    dropped = {"file", "fault", *["guests"] * (what in ("regions", "ring"))}
    return {key: event[key] for key in event.keys() - dropped} | {"kind": kind, "what": what}


def occurrences(scenario):
    for event in scenario.get("event", []):
        event = as_loss(event) if event["kind"] == "file" else event
        at = event.get("at", 0)
        instant = event["kind"] in ("mark", "swap", *LOSSES) or event.get("fault") in DAMAGE
        until = event.get("until", at if instant and "every" not in event else scenario["seconds"])
        while "every" in event and at < until:
            yield {**event, "at": at, "until": min(at + event.get("lasts", 0), until)}
            at += event["every"]
        if "every" not in event:
            yield {**event, "at": at, "until": until}


class Timeline:
    def __init__(self, scenario, guest):
        self.guest, self.end = guest, scenario["seconds"]
        self.setup = {}
        for group in scenario.get("group", []):
            self.setup.update(group if selects(group, guest) else {})
        self.marker = scenario.get("marker", "region")
        transport = scenario.get("transport", "both")
        self.paths = ["ring", "lane"] if transport == "both" else [transport]
        self.all_events = list(occurrences(scenario))
        # The page is lost with PATH.ceiling.
        mine = (event for event in self.all_events if selects(event, guest))
        self.events = [event | {"what": "page"} if event.get("what") == "ceiling" else event
                       for event in mine]
        self._hidden = [e for e in self.events if e["kind"] == "delay" and e["where"] == "hidden"]

        self.has_delays = any(event["kind"] in ("delay", "rogue", "neighbours") for event in self.events)

        stops = self.spans("kill") + self.spans("hang") + self.spans("swap")
        self.boots = [Span(0, self.setup.get("start", 0), "boot")] + [
            span._replace(what="boot")
            for span in self.spans("kill", process="guest") + self.spans("power_loss") + self.spans("rogue")
        ]
        self.pauses = self.spans("pause") + self.spans("mark")
        self.outages = [span for span in stops if span.what in ("host", "agent")]
        self.unclean = self._unclean()
        self.refusals = self._refusals()
        self.lost_folders = self._losses("regions")
        self.lost_regions = self._until_mended("region", "regions") + self._recreated()
        self.agent_ends = self.spans("kill", process="agent") + self.spans("swap", process="agent")
        dead = self.agent_ends + self.boots + self.refusals
        # An agent has its page only once it has started, which a stopped guest cannot do.
        stops = self._agent_stops()
        unwatched = [Span(at, self._after_running(until, STARTED, stops)) for at, until, _ in dead]
        self.lost_files = self.lost_regions + self._until_mended("page", "page_folder")
        self.surely_orphaned = [
            loss
            for loss in self._losses("region", "regions", "page", "page_folder")
            if loss not in self.spans("truncate", what="region")  # That file may live on.
            if any(span.at + SLACK < loss.at and loss.until + SLACK < span.until for span in self.agent_ends)
        ]
        self.orphaned = [loss for loss in self.lost_files if any(s.touches(*loss[:2]) for s in unwatched)]
        # Only these may end SYNCED before its time.
        self.alarms = self.spans("alarm")
        self.hindrances = self.boots + self.pauses + self.lost_files + self.alarms
        # These cost a dropout as a program starts, but do not put off the 3 s.
        self.new_timescales = self._launches(self.spans("kill", new_timescale=True), stops + self.outages)
        self.withdrawals = self.new_timescales + self._launches(self._new_premises(), stops)
        self.disruptions = self.hindrances + self.withdrawals
        self.hindrances += self.outages + self.unclean + self.refusals
        self.hindrances += self._until_mended("ring") if transport == "ring" else []
        self.hindrances += self._waits_after_jumps()
        self.free = outside(self.hindrances, self.end)

    def spans(self, kind, **keys):
        return [
            Span(event["at"], event["until"], event.get("process", kind))
            for event in self.events
            if event["kind"] == kind and keys.items() <= event.items()
        ]

    def setup_at(self, time):
        """As the last restart with other settings left it."""
        restarts = [event for event in self.events if "settings" in event and event["at"] < time]
        return self.setup | (max(restarts, key=lambda event: event["at"])["settings"] if restarts else {})

    def hidden_ns(self, time, path):
        """The hidden delay that no exchange on the path escapes, beyond the declared floors."""
        total = -self.setup.get("floor_to_host_ns", 0) - self.setup.get("floor_to_guest_ns", 0)
        for event in self._hidden:
            applies = event.get("path", "all") in ("all", path) and event.get("share", 1) == 1
            if applies and event["at"] <= time < event["until"]:
                ns = event.get("ns", 0)
                first, last = ns if isinstance(ns, list) else (ns, ns)
                total += first + (last - first) * (time - event["at"]) / (event["until"] - event["at"])
        return max(total, 0)

    def least_hidden_ns(self, time):
        return min(self.hidden_ns(time, path) for path in self.paths)

    def harmed(self, side, at, until, errors_from=0):
        """Whether that side's calibration was damaged, or could not be read, at some time between."""
        for event in self.all_events if side == "host" else self.events:
            if event["kind"] == "disk" and event["side"] == side and event["fault"] not in ("slow", "full"):
                damage = event["fault"] in DAMAGE
                last, since = (event["at"], at) if damage else (event["until"], max(at, errors_from))
                if Span(event["at"], last + SLACK).touches(since, until):
                    return True
        return False

    def may_have_missed(self):
        """The pauses whose marker may have reached no reader, since their region was not yet served."""
        unserved = [Span(at, until + MENDED) for at, until, _ in self.lost_regions + self.spans("power_loss")]
        return [
            event
            for event in self.events
            if event["kind"] in ("pause", "mark")
            if any(span.touches(event["at"], event["until"]) for span in unserved)
        ]

    def undated(self):
        """Those, and the markers that carry no time: a vmclock's, or one under an alarm."""
        return self.may_have_missed() + [
            event
            for event in self.events
            if event["kind"] in ("pause", "mark")
            if self.marker != "region"
            or event.get("vmclock")
            or any(span.touches(event["at"], event["until"]) for span in self.spans("alarm"))
        ]

    def raises_old_ceiling_until(self, at):
        """The agent that lived through a boot's first loss keeps the old ceiling rising, until it ends."""
        lost = min((span.at for span in self.since_boot(self.lost_files) if span.until >= at), default=inf)
        # The agent may not yet have mended the first loss when the ceiling is harmed.
        first = next((span for span in merged(self.lost_files) if span.touches(lost, lost)), Span(inf, inf))
        harmed = any(first.touches(event["at"], event["until"]) for event in self._truncations("ceiling"))
        if harmed or any(span.at == lost for span in self.orphaned):
            return lost
        return min((span.at for span in self.agent_ends + self.boots if span.until >= lost), default=inf)

    def markers(self):
        """The events that raised a marker for this guest. A run by hand lists who got theirs."""
        return [
            event
            for event in self.events
            if self.setup.get("pauses_are_marked", True)
            if self.guest in event.get("marked", [])
            or event.get("counter") == "frozen"
            or event.get("jump_ns")
        ]

    def cuts(self, file):
        """From each time that it was cut short, until the agent has had time to mend it."""
        starts = {span.at for span in self.spans("truncate", what=file)}
        return [span for span in self.lost_files if span.at in starts]

    def _truncations(self, file):
        mine = (event for event in self.all_events if selects(event, self.guest))
        return [event for event in mine if event["kind"] == "truncate" and event["what"] == file]

    def without_witness(self):
        """The losses with no agent that may leave no file which has seen the latest time read. That takes a
        cut, or the ceiling with both page and region, or the ceiling after a jump."""
        mine = [event for event in self.all_events if selects(event, self.guest)]
        parts = {"page_folder": {"page", "ceiling"}, "regions": {"region"}}
        result = []
        for spell in merged(self.orphaned):
            losses = [e for e in mine if e["kind"] in LOSSES and spell.touches(e["at"], e["until"])]
            lost = set().union(*(parts.get(event["what"], {event["what"]}) for event in losses))
            lost |= {"region" for span in self._recreated() if spell.touches(span.at, span.until)}
            cut = any(event["kind"] == "truncate" and event["what"] != "ring" for event in losses)
            jumps = [event for event in mine if event.get("jump_ns") or event.get("counter") == "frozen"]
            jumped = any(spell.touches(jump["at"], self.after_free(jump["until"], 3)) for jump in jumps)
            if cut or "ceiling" in lost and (jumped or lost >= {"page", "region"}):
                result.append(spell)
        return result

    def most_disorder_ns(self, at):
        """How far apart two handles can be without a witness. One may have followed every jump of the
        counter, and the other may have stood since the present trouble began."""
        troubles = merged(Span(s.at, self.after_free(s.until, 3)) for s in self.hindrances + self.lost_files)
        began = min((span.at for span in troubles if span.touches(at, at)), default=at)
        jumps = sum(abs(event.get("jump_ns", 0)) for event in self.events if event["at"] <= at)
        return jumps + (at - began) * 1e9

    def fresh_starts(self):
        """An agent that finds no page, no region and no state folder cannot tell that from a boot."""
        traces = [self._losses("page", "page_folder"), self._losses("region", "regions")]
        traces.append(self.spans("disk", side="guest", fault="wiped"))
        return [
            Span(death.until, self.after_free(death.until, 3))
            for death in merged(self.agent_ends + self.pauses)
            if any(death.touches(end.at, end.until) for end in self.agent_ends)
            if all(any(loss.touches(death.at, death.until + SLACK) for loss in losses) for losses in traces)
        ]

    def may_refuse(self, launched, ended):
        """Whether an agent may have refused to start, for want of memory."""
        starting = ended <= self._after_running(launched, STARTED, self._agent_stops())
        return starting and any(span.touches(ended - 1, ended) for span in self.refusals)

    def since_boot(self, spans):
        """From each of them until the guest next boots."""
        boots = [boot.until for boot in self.boots]
        return [Span(at, min((b for b in boots if b > until), default=inf)) for at, until, _ in spans]

    def agent_ran(self, at, until):
        """The longest that an agent of this release ran between the two, with no break or file to mend."""
        stops = self._agent_stops()
        stops += [Span(at, self._after_running(until, STARTED, stops)) for at, until, _ in self.agent_ends]
        frees = outside(stops + self.refusals + self.lost_files, self.end)
        return max((min(until, free.until) - max(at, free.at) for free in frees), default=0)

    def after_free(self, at, seconds):
        return self._after_running(at, seconds, self.hindrances)

    def _after_running(self, at, seconds, stops):
        """When a program has had that long to itself, from `at` on."""
        for free in outside(stops, self.end):
            if free.until - max(free.at, at) >= seconds:
                return max(free.at, at) + seconds
        return self.end

    def _launches(self, kills, stops):
        return [Span(at, self._after_running(until, STARTED, stops), "launch") for at, until, _ in kills]

    def _new_premises(self):
        """The restarts that change what the bound rests on."""

        def premises(time):
            return [self.setup_at(time).get(key) for key in PREMISES]

        restarts = [Span(event["at"], event["until"]) for event in self.events if "settings" in event]
        return [span for span in restarts if premises(span.at) != premises(span.at + 1e-9)]

    def _agent_stops(self):
        return self.boots + self.pauses + [span for span in self.outages if span.what == "agent"]

    def _losses(self, *files):
        return [span for kind in LOSSES for file in files for span in self.spans(kind, what=file)]

    def _until_mended(self, *files):
        stops, losses = self._agent_stops() + self.refusals, self._losses(*files)
        return [Span(at, self._after_running(until, MENDED, stops), "lost") for at, until, _ in losses]

    def _recreated(self):
        """The regions go only as the daemon comes back."""
        return [Span(until, until, "recreated") for _, until, _ in self.spans("kill", region="recreated")]

    def _refusals(self):
        """While memory is full, what is new or was deleted cannot be made."""
        stops = self._agent_stops()
        pageless = [event["at"] for event in self.events if self.guest in event.get("pageless", [])]
        mendings = [
            Span(at, self._after_running(until, MENDED, stops + self.outages) + MENDED)
            for kind in LOSSES
            for at, until, _ in self.spans(kind)
        ]
        # A guest that reboots during a pause makes its page only when that ends.
        starts = [Span(at, self._after_running(until, SLACK, stops) + MENDED) for at, until, _ in self.boots]
        return [
            Span(max(full.at, need.at), full.until + MENDED, "no memory")
            for full in merged(self.spans("full", what="memory"))
            for need in mendings + (starts if full.at in pageless else self.boots)
            if full.touches(need.at, need.until)
        ]

    def _unclean(self):
        scribbles = [Span(e["at"], e["until"]) for e in self.all_events if e.get("does") == "scribble"]

        def spoilt(time, path):
            scribbled = path == "ring" and any(span.touches(time, time) for span in scribbles)
            return scribbled or self.hidden_ns(time, path) > CLEAN_NS

        times = (step / 20 for step in range(int(self.end * 20)))
        bad = (time for time in times if all(spoilt(time, path) for path in self.paths))
        return merged(Span(time - 0.05, time + 0.05, "no clean sample") for time in bad)

    def _waits_after_jumps(self):
        """With no marker, a jump ahead by A needs 2A, while nothing else is in the way."""
        waits = []
        for event in sorted(self.may_have_missed(), key=lambda event: event["until"]):
            left = 2 * event.get("jump_ns", 0) / 1e9
            for free in outside(self.hindrances + waits, self.end) if left > 0 else []:
                if free.at >= event["until"] and left > 0:
                    waits.append(Span(free.at, min(free.until, free.at + left), "forward jump"))
                    left -= free.until - free.at
        return waits
