"""The faults that only a run by hand can deal, on real files and programs."""

import audit
import draws
import verdict
from live_runs import AFTER_UNWATCHED_LOSS, assert_held, run
from prerequisites import require_root


def test_each_kind_lands_and_breaks_no_promise(tmp_path):
    require_root()
    result = run(audit.HERE / "scenarios/hand-upsets.toml", tmp_path / "run", True)
    assert_held(result)
    checked = result["checked"]
    assert checked["alarm_holds"] == 3 and checked["disruptions_rise"] == 3
    assert checked["epoch_stays"] >= 6  # For each guest, the timescale and the stale copy.


def test_a_handle_runs_on_after_a_second_loss_in_an_outage(tmp_path):
    scenario = tmp_path / "stranded.toml"
    scenario.write_text("""seconds = 12
guests = 1
event = [
  {kind = "hang", process = "agent", at = 2, until = 3},
  {kind = "truncate", what = "page", at = 2.3},
  {kind = "hang", process = "agent", at = 3.03, until = 4.4},
  {kind = "mark", at = 3.25},
  {kind = "truncate", what = "region", share = 0.6, at = 3.35},
  {kind = "kill", process = "host", at = 3.6, until = 8},
  {kind = "kill", process = "agent", at = 3.65, until = 3.95},
  {kind = "delete", what = "page", at = 3.75},
]""")
    assert_held(run(scenario, tmp_path / "run", True), AFTER_UNWATCHED_LOSS)


def test_random_faults_draw_each_kind():
    events = draws.random_faults(4000, 3, seed=1, kinds=draws.menu(may_fill=False, is_root=True, mixed=False))
    assert {verdict.fault_name(event) for event in events} >= {
        "kill agent settings", "alarm", "mark tools", "mark vmclock", "kill host new_timescale",
        *(f"{way} {what} stale_s" for way in ("replace", "truncate")
          for what in ("page", "region", "ceiling")),
        *(f"disk {side} {fault}" for side in ("guest", "host") for fault in ("hung", "rolled_back stale_s")),
    }
