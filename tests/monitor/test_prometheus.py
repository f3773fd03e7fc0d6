"""The shipped rules and dashboard, against a real Prometheus that scrapes a real daemon."""

import pytest
from prometheus import Prometheus, dashboard_panels
from rig import cotime, wait_for
from test_metrics import scrape_synced

pytestmark = pytest.mark.usefixtures("short_holdover")


@pytest.fixture
def address(plant):
    address = plant.free_address()
    plant.start_daemon(address)
    plant.boot("lathe")
    plant.boot("press")
    scrape_synced(address)
    return address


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
    wait_for(lambda: ("CotimeGuestDroppedOut", "north", "press") in prometheus.firing(), 30, "page")
    wait_for(lambda: all(prometheus.draw(panel, "north", 3600) for panel in dashboard_panels()), 30,
             "series in every panel")
