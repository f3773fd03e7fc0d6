"""What the counts, the alerts and the dashboard say of trouble that is over."""

import json
import os
import signal

import pytest
from counter_file import CounterFile
from prometheus import dashboard_panels, unpacked
from rig import SOURCE, cotime, run, wait_for
from scraping import press, scrape, scrape_synced

REPORT_IN_REGION = 1280
REPORT_SIZE = 768


@pytest.fixture
def address(plant):
    address = plant.free_address()
    plant.start_daemon(address)
    return address


def scrape_after_dropout(address, earlier):
    def is_back():
        metrics = scrape(address)
        counted = (press(metrics, "dropouts_total") or 0) > press(earlier, "dropouts_total")
        return counted and press(metrics, "status") == 2 and metrics

    return wait_for(is_back, 20, "dropout")


def assert_is_one(folder, series, query, time):
    """By promtool, with the shipped rules. `series` has the values of the guest press, 10 s apart."""
    labels = 'job="cotime",instance="north",guest="press"}'
    inputs = [{"series": f"cotime_guest_{start}{labels}", "values": each} for start, each in series.items()]
    expected = {"expr": query, "eval_time": time, "exp_samples": [{"labels": "{}", "value": 1}]}
    (folder / "test.yml").write_text(json.dumps({
        "rule_files": [str(SOURCE / "monitoring/rules.yml")], "evaluation_interval": "10s",
        "tests": [{"interval": "10s", "input_series": inputs, "promql_expr_test": [expected]}]}))
    programs, environment = unpacked()
    run(programs / "promtool", "test", "rules", folder / "test.yml", env=environment)


def test_a_jump_of_the_counter_is_not_time_outside_synced(plant, address):
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    plant.boot("press", *counter.flags)
    before = scrape_synced(address)
    agent = plant.agents["press"]
    agent.send_signal(signal.SIGSTOP)
    os.waitpid(agent.pid, os.WUNTRACED)
    cotime("mark", "press", "--regions", plant.regions)
    counter.jump(3600 * 10**9)
    agent.send_signal(signal.SIGCONT)
    after = scrape_after_dropout(address, before)
    assert press(after, "outside_synced_seconds_total") < 600


def test_a_leap_with_no_marker_is_not_booked_as_an_outage(plant, address):
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    plant.boot("press", *counter.flags)
    before = scrape_synced(address)
    counter.jump(3600 * 10**9)
    wait_for(lambda: press(scrape(address), "needs_new_epoch") == 1, 20, "wait for consent")
    plant.in_guest("press", "new-epoch")
    after = scrape_after_dropout(address, before)
    wait_for(lambda: not any(event["goes_on"] for event in plant.hosts_log()), 20, "end in the log")
    dropouts = [event for event in plant.hosts_log() if event["cause"] != "found_wrong"]
    assert press(after, "outside_synced_seconds_total") < 600
    assert all((event["length_ns"] or 0) < 600 * 10**9 for event in dropouts)


def test_a_restart_with_another_envelope_is_named_among_the_causes(plant, address):
    plant.boot("press")
    wait_for(lambda: (press(scrape(address), "holdover_margin_seconds") or 0) > 3, 60, "margin")
    before = scrape_synced(address)
    plant.kill(plant.agents["press"])
    plant.boot("press", "--envelope-step-ppm", 0.5)
    after = scrape_after_dropout(address, before)
    dropouts = press(after, "dropouts_total")
    wait_for(lambda: len(plant.hosts_log()) >= dropouts, 20, "line in the log")
    log = cotime("events", "--regions", plant.regions).stdout
    assert "agent_down" in log and "other settings" in log


def test_old_trouble_ages_after_a_lost_page_on_a_timescale_that_is_behind(plant):
    address = plant.free_address()
    plant.start_daemon(address, "--reference", "tai", "--steering-limit-ppm", 0.1)
    plant.boot("press")
    before = scrape_synced(address)
    plant.kill(plant.daemon)
    plant.start_daemon(address)
    wait_for(lambda: press(scrape(address), "needs_new_epoch") == 1, 20, "wait for consent")
    plant.kill(plant.agents["press"])
    for name in ("press.clock", "press.clock.ceiling"):
        (plant.folder / name).unlink()
    cotime("new-epoch", "press", "--regions", plant.regions, expect=3)  # So the next clock starts afresh.
    plant.boot("press")
    rounds = press(scrape_after_dropout(address, before), "rounds_total")
    wait_for(lambda: (press(scrape(address), "rounds_total") or 0) > rounds + 2, 20, "later rounds")
    after = scrape_synced(address)
    assert press(after, "since_wrong_stretch_seconds") > press(after, "overdue_seconds") + 0.001


def test_a_wrong_stretch_ages_after_a_leap_and_a_new_epoch(plant, address):
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    plant.boot("press", *counter.flags)
    before = scrape_synced(address)
    counter.jump(3600 * 10**9)
    wait_for(lambda: press(scrape(address), "needs_new_epoch") == 1, 20, "wait for consent")
    plant.in_guest("press", "new-epoch")
    rounds = press(scrape_after_dropout(address, before), "rounds_total")
    wait_for(lambda: (press(scrape(address), "rounds_total") or 0) > rounds + 2, 20, "later rounds")
    after = scrape_synced(address)
    assert press(after, "since_wrong_stretch_seconds") > press(after, "overdue_seconds") + 0.001


def test_a_page_lost_with_no_agent_does_not_book_the_uptime(plant, address):
    plant.boot("lathe")
    counter = CounterFile(plant.folder / "counter", plant.clock("lathe"))
    counter.jump(3600 * 10**9)
    plant.boot("press", *counter.flags)
    before = scrape_synced(address)
    for _ in range(2):
        cotime("mark", "press", "--regions", plant.regions)
        before = scrape_after_dropout(address, before)
    plant.kill(plant.agents["press"])
    plant.clock("press").unlink()
    plant.boot("press", *counter.flags)
    after = scrape_synced(address)
    assert press(after, "boot_id") == press(before, "boot_id")
    assert press(after, "outside_synced_seconds_total") < 600
    assert press(after, "disruptions_total") >= press(before, "disruptions_total")


def test_the_widest_bound_covers_the_unbounded_reading_at_a_lost_page(plant, address):
    plant.boot("press")
    before = scrape_synced(address)
    plant.clock("press").unlink()
    after = scrape_after_dropout(address, before)
    assert press(after, "widest_recent_error_bound_seconds") == float("inf")


def test_the_counts_outlast_an_agent_that_dies_while_it_writes_its_report(plant, address):
    plant.boot("press")
    first = scrape_synced(address)
    cotime("mark", "press", "--regions", plant.regions)
    before = scrape_after_dropout(address, first)
    plant.kill(plant.agents["press"])
    # The report is written from its end, so this is what such a death leaves.
    with (plant.regions / "guest-press").open("r+b") as region:
        region.seek(REPORT_IN_REGION + REPORT_SIZE - 16)
        region.write(b"\1" * 16)
    plant.boot("press")
    after = scrape_synced(address)
    assert press(after, "boot_id") == press(before, "boot_id")
    assert press(after, "dropouts_total") >= press(before, "dropouts_total")


def test_the_dashboard_lists_a_marked_dropout_that_outlasts_its_marker(tmp_path):
    [panel] = [panel for panel in dashboard_panels() if "unplanned" in panel["title"]]
    query = f'count({panel["targets"][0]["expr"].replace("$__range", "5m")})'

    def assert_listed(marker):
        series = {"dropouts_total{": "0x11 1x11", 'dropouts_by_cause_total{cause="marker",': marker,
                  'dropouts_by_cause_total{cause="daemon_silent",': "0x11 1x11"}
        assert_is_one(tmp_path, series, query, "3m")

    assert_listed(marker="0x23")
    assert_listed(marker="0x11 1x11")


def test_a_guest_that_comes_back_with_no_agent_pages_whatever_its_margin(tmp_path):
    """These are the series of a guest that has rebooted and has no clock."""
    def assert_pages(margin):
        series = {"status{": "2 -1x40", "coasting_seconds{": margin}
        assert_is_one(tmp_path, series, 'count(ALERTS{severity="critical",alertstate="firing"})', "390s")

    assert_pages("0 30 20 10 0x37")
    assert_pages("0 3600-10x40")
