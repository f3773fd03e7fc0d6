"""The shipped rules and the daemon's metrics, against promtool."""

import json
import re

import pytest
from known_bug import known_bug, the_bug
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


@pytest.mark.parametrize("counts", [
    "1x30", pytest.param("1x9 0x9 1x10", marks=known_bug("revert-to-a-later-snapshot-pages"))])
def test_reverts_within_one_boot_page_for_no_old_fault(counts, tmp_path):
    """Each minute has a sample. The guest goes back to before its fault, and ten minutes later returns."""
    guest = 'job="cotime",instance="north",guest="press"'
    cause = f'{guest},cause="unmarked_pause"'
    series = {'up{job="cotime",instance="north"}': "1x30",
              f"cotime_guest_boot_id{{{guest}}}": "7x30",
              f"cotime_guest_dropouts_by_cause_total{{{cause}}}": counts,
              f"cotime_guest_wrong_stretches_total{{{guest}}}": counts,
              f"cotime_guest_since_dropout_seconds{{{cause}}}": "_x20 9000+60x10",
              f"cotime_guest_since_wrong_stretch_seconds{{{guest}}}": "_x20 9000+60x10"}

    def expect(expression, *samples):
        (tmp_path / "test.yml").write_text(json.dumps({
            "rule_files": [str(SOURCE / "monitoring/rules.yml")],
            "tests": [{"interval": "1m",
                       "input_series": [{"series": name, "values": each} for name, each in series.items()],
                       "promql_expr_test": [
                           {"eval_time": "22m", "expr": expression, "exp_samples": samples}]}]}))
        promtool("test", "rules", tmp_path / "test.yml")

    expect("max(cotime_guest_since_wrong_stretch_seconds)", {"value": 9120})
    with the_bug():
        expect('ALERTS{severity="critical"}')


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
