"""The shipped rules and dashboard, against promtool and a real Prometheus that scrapes a real daemon."""

import re

import pytest
from prometheus import Prometheus, dashboard_panels, unpacked
from rig import SOURCE, cotime, run, wait_for
from test_metrics import exposition, scrape_synced

pytestmark = pytest.mark.usefixtures("short_holdover")


def promtool(*arguments, **options):
    programs, environment = unpacked()
    return run(programs / "promtool", *arguments, env=environment, cwd=SOURCE / "monitoring", **options)


def test_the_rules_pass_their_own_tests_and_each_has_one():
    promtool("check", "config", "prometheus.yml")
    promtool("test", "rules", "rules_test.yml")
    tests = (SOURCE / "monitoring/rules_test.yml").read_text()
    for name in re.findall(r"- (?:alert|record): (\S+)", (SOURCE / "monitoring/rules.yml").read_text()):
        assert name in tests


@pytest.fixture
def address(plant):
    address = plant.free_address()
    plant.start_daemon(address)
    plant.boot("lathe")
    plant.boot("press")
    scrape_synced(address)
    return address


def test_the_metrics_are_well_formed_and_are_those_that_rules_dashboard_and_manual_name(address):
    text = exposition(address)
    promtool("check", "metrics", input=text)
    served = set(re.findall(r"# TYPE (cotime_\w+)", text))

    def named_in(file):
        return set(re.findall(r"(?<!:)\bcotime_(?:host|guest)_\w+", (SOURCE / file).read_text()))

    assert named_in("monitoring/rules.yml") | named_in("monitoring/dashboard.json") <= served
    assert named_in("docs/monitoring.md") == served


def test_alerts_name_the_right_host_and_guest_and_every_panel_shows_something(plant, address):
    prometheus = Prometheus(plant.folder, plant.free_address(), {"north": address}, speed=15)
    plant.processes.append(prometheus.process)
    wait_for(lambda: prometheus.value("count_over_time(cotime_guest_dropouts_total[1m])") >= 4, 60, "scrapes")

    cotime("mark", "press", "--regions", plant.regions)
    plant.kill(plant.agents["lathe"])
    expected = {("CotimeGuestPlannedDropout", "north", "press"), ("CotimeGuestSilent", "north", "lathe")}
    wait_for(lambda: prometheus.firing() >= expected, 30, "alerts")
    assert prometheus.firing() - {("CotimeGuestCoasting", "north", "lathe")} == expected

    plant.kill(plant.daemon)  # For a moment, so that there are discards to show.
    plant.wait_until("press", "HOLDOVER")
    plant.start_daemon(address)
    wait_for(lambda: ("CotimeGuestDroppedOut", "north", "press") in prometheus.firing(), 30, "unplanned dropout")
    wait_for(lambda: all(prometheus.draw(panel, "north", 3600) for panel in dashboard_panels()), 30,
             "series in every panel")
