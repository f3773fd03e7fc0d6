#!/usr/bin/python3 -B
"""Sums up the runs of separate machines, and checks Prometheus's alerts against what each one recorded.

    fleet.py watch PROMETHEUS RULES FOLDER HOST:PORT...   scrapes them until it is stopped
    fleet.py save URL FILE                                keeps the alerts that have fired
    fleet.py judge FILE HOST:PORT=RUN_FOLDER...           a run's folder has faults.json and verdict.json
"""

import json
import os
import sys
import urllib.parse
import urllib.request
from collections import Counter
from pathlib import Path

from audit import print_totals
from timeline import Span, Timeline, merged

# The rules wait 30 s or a minute, and scrapes come every 10 s and evaluations every 15.
SCRAPE_S = 10
SURELY_SILENT_S = 65
SURELY_UNREACHABLE_S = 95
FIRST_SCRAPE_S = 30
RECOVERED_S = 3
HOST_ALERTS = {"rogue": "CotimeRingAbused", "wall_step": "CotimeHostClockBroke"}


def watch(prometheus, rules, folder, *targets):
    """The shipped example configuration, with these targets."""
    folder = Path(folder)
    folder.mkdir(parents=True, exist_ok=True)
    example = Path(rules).with_name("prometheus.yml").read_text()
    (folder / "prometheus.yml").write_text(example.replace('["127.0.0.1:9788"]', json.dumps(targets)))
    (folder / "rules.yml").write_text(Path(rules).read_text())
    flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/data"]
    os.execv(prometheus, [prometheus, *flags, "--web.listen-address=127.0.0.1:9090"])


def save(url, file):
    def query(text):
        with urllib.request.urlopen(f"{url}/api/v1/query?{urllib.parse.urlencode({'query': text})}") as reply:
            return json.load(reply)["data"]["result"]

    series = {"alerts": query('ALERTS{alertstate="firing"}[1h]'), "up": query('up{job="cotime"}[1h]')}
    Path(file).write_text(json.dumps(series))


def alerts_for_guest(faults, guest, gaps):
    """Those that may name it, and those that must."""
    timeline = Timeline(faults, guest)
    # The counts also start again if a file is lost while no agent runs.
    boots = [span for span in timeline.boots if span.at > 0] + timeline.orphaned
    dead = [span for span in timeline.outages if span.what == "agent"]
    away = merged(boots + timeline.lost_regions + timeline.pauses + dead)
    unserved = [span for span in timeline.outages if span.what == "host"] + timeline.unclean
    left = [Span(at, until) for at, until in gaps if at > 3]
    unvouched = not timeline.setup.get("pauses_are_marked", True)
    may = {
        "CotimeGuestDroppedOut": left or away,
        "CotimeGuestPlannedDropout": timeline.pauses,
        "CotimeGuestCoasting": away or timeline.outages or timeline.unclean,
        "CotimeGuestNotSynced": unvouched or any(span.until - span.at > 25 for span in left),
        # Several short absences may each meet a scrape.
        "CotimeGuestSilent": len(away) > 2 or any(span.until - span.at > 15 for span in away),
        "CotimeGuestRebooted": boots,
        "CotimeGuestFoundWrong": timeline.lost_regions,
        "CotimeGuestStarved": len(away) > 2 or any(span.until - span.at > 25 for span in away),
        "CotimeGuestUnserved": len(unserved) > 2 or any(span.until - span.at > 25 for span in unserved),
        "CotimeGuestHasNoMarker": unvouched,
        "CotimeGuestAssumptionFalse": unvouched and timeline.pauses,
        "CotimeGuestSettingFailed": unvouched and any(event.get("step_ppm") for event in timeline.events),
    }

    def watched(span):
        return FIRST_SCRAPE_S < span.at < timeline.end - FIRST_SCRAPE_S

    def unplanned(span):
        return not any(pause.touches(span.at - 1, span.until) for pause in timeline.pauses)

    counted = [span for span in left if all(boot.until + RECOVERED_S < span.at for boot in boots)]
    must = {
        "CotimeGuestSilent": any(span.until - span.at > SURELY_SILENT_S for span in dead),
        "CotimeGuestRebooted": any(map(watched, timeline.boots + timeline.surely_orphaned)),
        "CotimeGuestDroppedOut": any(watched(span) and unplanned(span) for span in counted),
    }
    return [{name for name, cause in causes.items() if cause} for causes in (may, must)]


def judge(file, *machines):
    series = json.loads(Path(file).read_text())
    labels = [each["metric"] for each in series["alerts"]]
    fired = {(each["instance"], each.get("guest"), each["alertname"]) for each in labels}
    may, must, results = set(), set(), []
    for instance, folder in (machine.split("=", 1) for machine in machines):
        faults = json.loads(Path(folder, "faults.json").read_text())
        results.append({**json.loads(Path(folder, "verdict.json").read_text()), "instance": instance})
        for guest, found in enumerate(results[-1]["guests"]):
            for alerts, names in zip((may, must), alerts_for_guest(faults, guest, found["gaps"])):
                alerts |= {(instance, str(guest), name) for name in names}
        kinds = {event["kind"] for event in faults.get("event", [])}
        may.add((instance, None, "CotimeStandbyMissing"))  # These hosts run none.
        may |= {(instance, None, name) for kind, name in HOST_ALERTS.items() if kind in kinds}
        worst = ", ".join(f"{key} {value}" for key, (value, _) in results[-1]["worst"].items())
        print(f"{instance}: {len(results[-1]['breaches'])} breaches; worst guest: {worst}")

    # A cut in the network leaves no trace on the machine, so this rests on Prometheus's own failed scrapes.
    for each in series["up"]:
        failed = "".join(value for _, value in each["values"]).split("1")
        alert = (each["metric"]["instance"], None, "CotimeHostUnreachable")
        longest_s = SCRAPE_S * max(map(len, failed))
        may |= {(*alert[:2], "CotimeDaemonDown")} if longest_s else set()
        may |= {alert} if longest_s >= 60 else set()
        must |= {alert} if longest_s >= SURELY_UNREACHABLE_S else set()

    print_totals(results)
    for key in results[0]["worst"]:
        (value, guest), instance = max((result["worst"][key], result["instance"]) for result in results)
        print(f"worst {key}: {value}, guest {guest} of {instance}")
    print("alerts:", dict(Counter(name for *_, name in fired)), f"of which {len(must)} were required")
    for title, wrong in (("unfounded", fired - may), ("missing", must - fired)):
        for alert in sorted(wrong, key=str):
            print(title, *alert)
    return bool(fired - may or must - fired or any(result["breaches"] for result in results))


if __name__ == "__main__":
    commands = {"watch": watch, "save": save, "judge": judge}
    if len(sys.argv) < 4 or sys.argv[1] not in commands:
        sys.exit(__doc__)
    sys.exit(commands[sys.argv[1]](*sys.argv[2:]))
