"""The scenarios of the system clock in virtual time, on many hosts."""

import json

import pytest
from lab import SCENARIOS
from rig import cotime


def report(name, tmp_path, expect):
    found = json.loads(cotime("sim", SCENARIOS / f"utc/{name}.toml", "--virtual", "--hosts", 20, "--seed", 1,
                              "--json", "--out", tmp_path, expect=expect).stdout)
    assert found["promises"]["translation_honest"]["checked"] > 0
    assert all(fault["landed"] > 0 for fault in found["faults"])
    return found


@pytest.mark.parametrize("name, synced", [("steady", True), ("slews", False)])
def test_translations_are_honest_and_synced_only_under_a_declared_limit(tmp_path, name, synced):
    found = report(name, tmp_path, expect=0)
    assert found["worst"]["translation_error_ns"]["value"] <= 100
    assert all((guest["translations"]["synced"] > 0) == synced for guest in found["guests"])


@pytest.mark.parametrize("name", ["steps", "broken-limit"])
def test_a_step_or_a_broken_limit_misleads_for_20_ms_at_most_and_is_named(tmp_path, name):
    found = report(name, tmp_path, expect=1)
    assert all(breach["assumption"] for breach in found["breaches"])
    assert 0 < max(wrong["wrong_for_ns"] for wrong in found["broken_assumptions"]) <= 20e6
