import threading

import pytest
from rig import wait_for


def test_a_file_may_appear_during_the_wait(tmp_path):
    threading.Timer(0.2, (tmp_path / "note").write_text, ["here"]).start()
    assert wait_for((tmp_path / "note").read_text, 60, "note") == "here"


def test_one_that_never_does_is_named(tmp_path):
    with pytest.raises(FileNotFoundError):
        wait_for((tmp_path / "note").read_text, 0.1, "note")


def test_a_condition_that_stays_false_fails():
    with pytest.raises(AssertionError, match="no note within"):
        wait_for(lambda: False, 0.1, "note")
