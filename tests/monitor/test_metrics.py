import socket

import pytest
from rig import PREFIX, cotime, run, wait_for
from scraping import press, scrape, scrape_synced

pytestmark = pytest.mark.usefixtures("short_holdover")


@pytest.fixture
def address(plant):
    address = plant.free_address()
    plant.start_daemon(address)
    plant.boot("press")
    return address


def assert_dropouts_show(before, after, count):
    assert press(after, "dropouts_total") >= press(before, "dropouts_total") + count
    assert press(after, "outside_synced_seconds_total") > press(before, "outside_synced_seconds_total")
    assert press(after, "widest_recent_error_bound_seconds") > 1e-6 >= press(after, "error_bound_seconds")


def test_a_short_dropout_between_two_scrapes_is_visible(plant, address):
    before = scrape_synced(address)
    cotime("mark", "press", "--regions", plant.regions)  # It costs a few rounds.
    plant.wait_until("press", "SYNCED")
    assert_dropouts_show(before, scrape_synced(address), 1)


def test_so_is_one_that_the_agent_did_not_survive_and_one_while_it_was_dead(plant, address):
    before = scrape_synced(address)
    cotime("mark", "press", "--regions", plant.regions)
    plant.wait_until("press", "SYNCED")
    plant.kill(plant.agents["press"])
    plant.wait_until_readers_hold_over("press")
    plant.boot("press")
    assert_dropouts_show(before, scrape_synced(address), 2)


def test_so_is_one_while_the_daemon_was_dead(plant, address):
    before = scrape_synced(address)
    plant.kill(plant.daemon)
    # HOLDOVER begins at max_unchecked_s, when the bound may still be under 1 us.
    wait_for(lambda: plant.in_guest("press", "now")["error_ns"] > 1000, 20, "bound over 1 us")
    seen_ns = plant.in_guest("press", "now")["error_ns"]
    plant.start_daemon(address)
    after = scrape_synced(address)
    assert_dropouts_show(before, after, 1)
    assert press(after, "widest_recent_error_bound_seconds") >= seen_ns / 1e9


def test_a_silent_guest_has_no_bound_and_a_removed_one_no_series(plant, address):
    scrape_synced(address)
    plant.kill(plant.agents["press"])
    plant.let_a_round_fall_due()
    metrics = scrape(address)
    assert press(metrics, "status") == -1 and press(metrics, "error_bound_seconds") is None
    (plant.regions / "guest-press").unlink()
    wait_for(lambda: (now := scrape(address)) and not any("press" in name for name in now), 10, "removal")


def test_a_busy_port_delays_the_metrics_but_not_the_time(plant):
    with socket.create_server(("127.0.0.1", 0)) as squatter:
        address = f"127.0.0.1:{squatter.getsockname()[1]}"
        plant.start_daemon(address)
        plant.boot("press")
    scrape_synced(address)


def test_a_scraper_that_hangs_does_not_hold_up_a_stop(plant, address):
    scrape_synced(address)
    host, port = address.split(":")
    with socket.create_connection((host, int(port))) as scraper:
        scraper.sendall(b"GET /metr")
        plant.daemon.terminate()
        assert plant.daemon.wait(timeout=1) == 0


@pytest.mark.parametrize("text", ["none", "127.0.0.1", "127.0.0.1:99999", "127.0.0.1:80x"])
def test_a_bad_address_is_refused(plant, text):
    result = run(PREFIX / "bin/cotime-host", "--regions", plant.regions, "--state", plant.folder,
                 "--metrics", text, expect=2, timeout=20)
    assert "ADDRESS:PORT" in result.stderr
