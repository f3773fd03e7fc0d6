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
from timeline import Timeline, merged

# The rules wait 30 s or a minute, and scrapes and evaluations come every 15 s.
SURELY_SILENT_S = 65
SURELY_UNREACHABLE_S = 95
FIRST_SCRAPE_S = 30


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
    boots = [span for span in timeline.boots if span.at > 0] + timeline.spans("kill", region="recreated")
    away = merged(boots + timeline.pauses + [span for span in timeline.outages if span.what == "agent"])
    left = [(at, until) for at, until in gaps if at > 3]
    may, must = set(), set()
    if left or timeline.pauses:
        may |= {"CotimeGuestDroppedOut"}
    if any(until - at > 25 for at, until in left):
        may |= {"CotimeGuestNotSynced"}
    # Several short absences may each meet a scrape.
    if len(away) > 2 or any(span.until - span.at > 15 for span in away):
        may |= {"CotimeGuestSilent"}
    if boots:
        may |= {"CotimeGuestRebooted"}
    for span in away:
        if span.until - span.at > SURELY_SILENT_S and span.what == "agent":
            must |= {"CotimeGuestSilent"}
    watched = range(FIRST_SCRAPE_S, int(timeline.end) - FIRST_SCRAPE_S)
    if any(int(span.at) in watched for span in boots):
        must |= {"CotimeGuestRebooted"}
    elif any(int(at) in watched for at, _ in left):
        must |= {"CotimeGuestDroppedOut"}
    return may, must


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
        if any(event["kind"] == "rogue" for event in faults.get("event", [])):
            may.add((instance, None, "CotimeRingAbused"))
        worst = ", ".join(f"{key} {value}" for key, (value, _) in results[-1]["worst"].items())
        print(f"{instance}: {len(results[-1]['breaches'])} breaches; worst guest: {worst}")

    # A cut in the network leaves no trace on the machine, so this rests on Prometheus's own failed scrapes.
    for each in series["up"]:
        failed = "".join(value for _, value in each["values"]).split("1")
        alert = (each["metric"]["instance"], None, "CotimeHostUnreachable")
        longest_s = 15 * max(map(len, failed))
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
