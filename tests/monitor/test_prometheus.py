"""The shipped rules and dashboard, against a real Prometheus that scrapes a real daemon."""

import gzip
import urllib.request

import pytest
from prometheus import Prometheus, dashboard_panels
from rig import cotime, wait_for
from scraping import press, scrape, scrape_synced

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
    also_true = {("CotimeGuestCoasting", "north", "lathe"), ("CotimeStandbyMissing", "north", "")}
    assert prometheus.firing() - also_true == expected

    plant.kill(plant.daemon)
    plant.wait_until("press", "HOLDOVER")
    plant.start_daemon(address)
    wait_for(lambda: ("CotimeGuestDroppedOut", "north", "press") in prometheus.firing(), 30, "page")

    plant.kill(plant.agents["press"])
    plant.start_agent("press", "--lane-floor-to-host-ns", 100_000)  # So that there are discards to show.
    for panel in dashboard_panels():
        wait_for(lambda: prometheus.draw(panel, "north", 3600), 30, f"series in {panel['title']!r}")


def test_a_power_cut_shows_as_a_reboot_though_no_scrape_saw_the_counts_fall(plant, address):
    prometheus = Prometheus(plant.folder, plant.free_address(), {"north": address}, speed=15)
    plant.processes.append(prometheus.process)
    wait_for(lambda: prometheus.value("count_over_time(cotime_guest_dropouts_total[1m])") >= 4, 60, "scrapes")
    before = press(scrape(address), "rounds_total")

    for process in (plant.daemon, *plant.agents.values()):
        plant.kill(process)
    for file in (*plant.regions.iterdir(), *plant.folder.glob("*.clock*")):
        file.unlink()
    unscraped = plant.free_address()
    plant.start_daemon(unscraped)
    plant.boot("press", "--sync-hz", 1024)
    wait_for(lambda: (press(scrape(unscraped), "rounds_total") or 0) > before + 128, 30, "more rounds")
    plant.kill(plant.daemon)
    plant.start_daemon(address)

    wait_for(lambda: ("CotimeGuestRebooted", "north", "press") in prometheus.firing(), 15, "alert")
    assert prometheus.value("resets(cotime_guest_rounds_total[5m])") == 0


def test_the_page_is_compressed_for_a_scraper_that_asks(address):
    request = urllib.request.Request(f"http://{address}/metrics", headers={"Accept-Encoding": "zstd, gzip"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as reply:
        assert reply.headers["Content-Encoding"] == "gzip"
        assert b'cotime_guest_status{guest="press"}' in gzip.decompress(reply.read())
