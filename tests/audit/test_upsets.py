"""The faults that only a run by hand can deal, on real files and programs."""

import audit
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
