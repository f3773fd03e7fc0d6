"""The faults that only a run by hand can deal, on real files and programs."""

import audit
import draws
import verdict
from prerequisites import require_root
from test_audit import assert_held, run


def test_each_kind_lands_and_breaks_no_promise(tmp_path):
    require_root()
    result = run(audit.HERE / "scenarios/hand-upsets.toml", tmp_path / "run", True)
    assert_held(result)
    assert not result["known_bugs"]
    checked = result["checked"]
    assert checked["alarm_holds"] == 3 and checked["disruptions_rise"] == 3
    assert checked["epoch_stays"] >= 6  # For each guest, the timescale and the stale copy.


def test_random_faults_draw_each_kind():
    events = draws.random_faults(4000, 3, seed=1, kinds=draws.menu(may_fill=False, is_root=True, mixed=False))
    assert {verdict.fault_name(event) for event in events} >= {
        "kill agent settings", "alarm", "mark tools", "mark vmclock", "kill host new_timescale",
        *(f"{way} {what} stale_s" for way in ("replace", "truncate") for what in ("page", "region", "last")),
        *(f"disk {side} {fault}" for side in ("guest", "host") for fault in ("hung", "rolled_back stale_s")),
    }
