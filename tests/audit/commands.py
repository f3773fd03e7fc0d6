"""Judges what commands and the host's standing said of a guest, by what its applications read meanwhile."""

import json
import subprocess

import services
from records import FIELDS, NOW
from timeline import SLACK, Span, merged, outside

# A reader may be this far from the edge of a dropout, since it sleeps between its bursts.
UNSEEN = 0.5
# The daemon calls a time daemon silent after 2 s at most, and a guest learns of it in about one more.
SOURCE_NOTICED = 3
SOURCE_KEPT = 4
# The record of `cotime audit` is written this often.
UNWRITTEN = 6
# A doubt reaches back to the record's last look.
LOOK = 1


def troubles(guest):
    """Whenever its clock may have been other than SYNCED."""
    timeline = guest.timeline
    spans = guest.gaps + timeline.disruptions + outside(guest.seen, timeline.end)
    return merged(Span(at - UNSEEN, until + UNSEEN) for at, until, _ in spans)


def within(spans, at, until):
    return any(span.at <= at and until <= span.until for span in spans)


def touched(spans, at, until):
    return any(span.touches(at, until) for span in spans)


def judge_waits(guest):
    """A new handle may be SYNCED before an old one has followed, so the reader that counts is a plain one."""
    doubtful = troubles(guest)
    for before, after, timeout, code in map(str.split, guest.lines("waits")):
        at, until = guest.time(before), guest.time(after)
        right = {
            "0": not within(guest.gaps_by["first"], at, until),
            "1": until - at >= float(timeout) and touched(doubtful, at, until),
            "-9": touched(guest.timeline.boots, at, until) or until > guest.timeline.end,
        }
        guest.check("wait_command", right.get(code), at, f"it exited {code} after {until - at:.3f} s")


def judge_run(guest):
    doubtful = troubles(guest)
    for at, until, what in guest.out_of_phase:
        guest.check("run_phase", within(doubtful, at, min(until, guest.timeline.end)), at, what)
    for at, until, _ in guest.signals:
        guest.check("run_signal", touched(doubtful, at, until), at, "a signal, though the clock was SYNCED")
    for last_synced, gap in guest.leavings.get("first", []):
        ran = max((min(s.until, gap.until) - max(s.at, gap.at) for s in guest.seen_by["run"]), default=0)
        calm = not touched(guest.gaps + guest.timeline.disruptions, last_synced - 1, last_synced - UNSEEN)
        locked = within(guest.timeline.since_boot(guest.lockings), last_synced - 1, gap.at)
        if ran > UNSEEN and calm and locked:
            told = touched(guest.signals, last_synced - UNSEEN, gap.until)
            guest.check("run_signal", told, gap.at, f"no signal in {ran:.2f} s outside SYNCED")


def judge_source(guest):
    timeline = guest.timeline
    doubtful = troubles(guest) + [span for span in timeline.outages if span.what == "host"]
    for line in guest.lines("sources"):
        before, after, state, program, stratum, name, offset_ns = map(int, line.split())
        at, said = guest.time(before), f"the source was {line}"
        if state == services.FOLLOWING:
            age = (services.source_id(after) - name) % 2**30 / 1e3 - (after - before) / 1e9
            whole = (program, stratum, offset_ns) == (2, services.STRATUM, services.OFFSET_NS)
            guest.check("source_true", whole and age <= SOURCE_KEPT + SLACK, at, f"{said}, {age:.2f} s old")
        else:
            guest.check("source_true", (stratum, name, offset_ns) == (0, 0, 0), at, said)
        settled = (before - SOURCE_NOTICED * 10**9) // services.SPELL_NS == after // services.SPELL_NS
        if settled and not touched(doubtful, at - SOURCE_NOTICED, guest.time(after)):
            guest.check("source_fresh", state == services.source_state(before), at, said)


def judge_audit(guest, side, walls):
    """`walls` has the run's time and the system clock's, at the start and at the end."""
    file, timeline = guest.folder / f"audit-{side}.json", guest.timeline
    if not file.exists() or timeline.spans("wall_step"):
        guest.not_judged["audit_good"] += 1
        return
    answer = json.loads(file.read_text())
    agrees = answer["code"] == {"good": 0, "bad": 1, "unknown": 3}.get(answer.get("verdict"))
    guest.check("audit_answers", agrees, timeline.end, f"on the {side}: {answer}")
    (first, first_ns), (last, last_ns) = walls
    doubtful = troubles(guest)
    # The record's own limits: a harmed disk, a boot, a new epoch, and over four dropouts unseen.
    harms = [event for event in timeline.events if event.get("side") == side or event["kind"] == "full"]
    lost = [Span(0, event["until"] + UNWRITTEN) for event in harms]
    lost += timeline.boots + timeline.lost_files + timeline.new_timescales
    away = [Span(at - 1, until + 1) for at, until, _ in timeline.outages + timeline.pauses]
    lost += [span for span in merged(away) if sum(gap.touches(*span[:2]) for gap in guest.gaps) > 4]
    spells = [span for span in merged(lost + away + doubtful) if touched(lost, span.at, span.until)]
    unwatched = merged(doubtful + [Span(span.at - UNWRITTEN, span.until) for span in spells])
    # No exchange can confirm an outage that a disruption cuts short.
    outages = [Span(at - UNSEEN, until) for at, until, _ in merged(timeline.outages)]
    cut_short = [span for span in outages if touched(timeline.disruptions, span.at, span.until + UNSEEN)]
    for stretch in (stretch for each in answer.get("guests", []) for stretch in each["stretches"]):
        at, until = (first + (stretch[key] - first_ns) * (last - first) / (last_ns - first_ns)
                     for key in ("since_utc_ns", "until_utc_ns"))
        said = f"on the {side}, {at:.4f} to {until:.4f} s is {stretch['verdict']} ({stretch['cause']})"
        at, until = max(at, 0), min(until, timeline.end)
        if at >= until:
            continue
        if stretch["verdict"] == "good":
            judge_good(guest, at, until, said)
        elif stretch["verdict"] == "bad":
            guest.check("audit_bad", within(unwatched, at, until), at, said)
        else:
            unknown = unwatched
            if stretch["cause"] == "unconfirmed":
                drifted = [Span(span.at - LOOK, span.until + UNSEEN) for span in outages
                           if span.touches(at, until) and has_drifted(guest, span)]
                unknown = merged(unwatched + cut_short + drifted)
            guest.check("audit_knows", within(unknown, at, until), at, said)


def has_drifted(guest, outage):
    """Whether the clock got off by the whole bound that it had as the outage began.

    An exchange that finds it beyond that bound confirms nothing. A reading shows the error only to within its
    bracket, so that must reach beyond the bound. A wide one always does, so it must also prove half of it.
    """
    span_ns = [str(guest.start_ns + round(second * 1e9)) for second in (outage.at, outage.until + UNSEEN)]
    readings = []
    for file in guest.folder.glob("*-first.rec"):
        listed = subprocess.run([guest.inspector, file, *span_ns], capture_output=True, text=True, check=True)
        records = (dict(zip(FIELDS, map(int, line.split()))) for line in listed.stdout.splitlines())
        readings += [record for record in records if record["kind"] == NOW and record["error"] < 10**9]
    first_bound = min((reading["error"] for reading in readings), default=0)
    brackets = ((reading["offset"] - reading["width"], reading["offset"]) for reading in readings)
    return any(max(-low, high) > first_bound and max(low, -high) > first_bound / 2 for low, high in brackets)


def judge_good(guest, at, until, said):
    guest.checked["audit_good"] += 1
    for thread, gaps in guest.gaps_by.items():
        for gap in (gap for gap in gaps if gap.touches(at, until)):
            if guest.last_called.get(gap.until, gap.until) < at:  # It only returned within the stretch.
                continue
            # A short stretch may fit between two readings.
            read = any(min(s.until, until) - max(s.at, at) > UNSEEN for s in guest.seen_by.get(thread, []))
            if gap.at < at and until < gap.until and not read:
                continue
            what = f"{said}, but {thread} was not SYNCED from {gap.at:.4f} to {gap.until:.4f} s"
            guest.check("audit_good", False, max(at, gap.at), what)


def judge(guest, scenario):
    judge_waits(guest)
    judge_run(guest)
    if scenario.get("packaged"):
        judge_source(guest)
        for side in ("host", "guest"):
            judge_audit(guest, side, scenario.get("walls"))


def judge_signs_of_life(guest, signs):
    """systemd would kill a daemon that is silent for a second."""
    timeline = guest.timeline
    away = [span for span in timeline.outages if span.what == "host"] + timeline.spans("power_loss")
    away += timeline.spans("pause", what="machine") + timeline.refusals
    for free in outside(away, timeline.end):
        heard = [at for at in signs if free.at <= at < free.until] + [free.until]
        guest.check("signs_of_life", heard[0] - free.at <= 3, free.at, "the daemon gave none at its start")
        for at, until in zip(heard, heard[1:]):
            guest.check("signs_of_life", until - at <= 1, at, f"the daemon gave none for {until - at:.2f} s")
