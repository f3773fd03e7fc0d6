"""The real daemon and standby, of which one or both fail."""

import pytest

ONE_AT_A_TIME = ["standby/one-at-a-time", "standby/on-tai"]
# A stamp lapses whenever this machine stalls for 20 ms. Without a standby, over a third of them would.
MOST_LAPSED = 0.02


@pytest.mark.parametrize("name", [*ONE_AT_A_TIME, "standby/faults-meanwhile", "standby"])
def test_every_promise_holds(run):
    run.assert_held()
    assert run.report["standby"]["cpu_percent"] > 0


@pytest.mark.parametrize("name", [*ONE_AT_A_TIME, "standby/faults-meanwhile"])
def test_no_guest_drops_out_while_one_of_the_two_serves(run):
    run.assert_none("dropouts")


@pytest.mark.parametrize("name", ONE_AT_A_TIME)
def test_stamps_keep_their_tai(run):
    stamps = [guest["translations"] for guest in run.report["guests"]]
    with run.unless_time_was_stolen(0, run.report["seconds"]):
        assert all(each["lapsed"] < MOST_LAPSED * each["synced"] for each in stamps), run.output


@pytest.mark.parametrize("name", ["standby/faults-meanwhile"])
def test_guests_recover_with_no_daemon(run):
    causes = [[each["after"] for each in guest["recoveries"]] for guest in run.report["guests"]]
    assert causes[:4] == [["boot", "pause"]] * 2 + [["boot", "agent outage"], ["boot", "boot"]], run.output


@pytest.mark.parametrize("name", ["standby"])
def test_only_the_loss_of_both_costs_a_dropout(run):
    run.assert_none("dropouts", known=lambda _, dropout: dropout["cause"] == "daemon_outage")
    assert all(guest["dropouts_by_cause"]["daemon_outage"] >= 1 for guest in run.report["guests"]), run.output
