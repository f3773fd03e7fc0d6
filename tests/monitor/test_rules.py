"""The shipped rules and the daemon's metrics, against promtool."""

import re

from prometheus import unpacked
from rig import SOURCE, cotime, run, wait_for
from scraping import exposition


def promtool(*arguments, **options):
    programs, environment = unpacked()
    return run(programs / "promtool", *arguments, env=environment, cwd=SOURCE / "monitoring", **options)


def test_the_rules_pass_their_own_tests_and_each_has_one():
    promtool("check", "config", "prometheus.yml")
    promtool("test", "rules", "rules_test.yml")
    tests = (SOURCE / "monitoring/rules_test.yml").read_text()
    for name in re.findall(r"- (?:alert|record): (\S+)", (SOURCE / "monitoring/rules.yml").read_text()):
        assert name in tests


def test_each_alert_links_to_its_own_section_of_the_runbook():
    rules = (SOURCE / "monitoring/rules.yml").read_text()
    alerts = re.findall(r"- alert: (\w+)", rules)
    assert re.findall(r"runbook.md#(\w+)", rules) == [alert.lower() for alert in alerts]
    runbook = (SOURCE / "docs/guide/runbook.md").read_text()
    assert sorted(re.findall(r"### (Cotime\w+)", runbook)) == sorted(alerts)


def test_the_metrics_are_well_formed_and_are_those_that_rules_dashboard_and_manual_name(plant):
    address = plant.free_address()
    plant.start_daemon(address)
    plant.boot("press")
    cotime("mark", "press", "--regions", plant.regions)
    text = wait_for(lambda: "since_dropout" in (text := exposition(address)) and text, 20, "dropout")
    promtool("check", "metrics", input=text)
    served = set(re.findall(r"# TYPE (cotime_\w+)", text))

    def named_in(file):
        return set(re.findall(r"(?<!:)\bcotime_(?:host|guest)_\w+", (SOURCE / file).read_text()))

    assert named_in("monitoring/rules.yml") | named_in("monitoring/dashboard.json") <= served
    assert named_in("docs/reference/monitoring.md") == served
