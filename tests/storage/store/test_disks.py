"""Every disk fault, with power cuts, under `cotime sim`."""

from lab import SCENARIOS, Lab


def test_no_disk_fault_loses_an_acknowledged_save(tmp_path):
    with Lab(tmp_path) as lab:
        run = lab.start("disks", SCENARIOS / "disks.toml").result()
    run.assert_held()
    assert run.report["promises"]["calibration_durable"]["checked"] > 50
    logs = tmp_path / "disks/logs"
    assert "caught up to version" in (logs / "guest-0.log").read_text()
    assert "it has been repaired" in (logs / "host.log").read_text()
