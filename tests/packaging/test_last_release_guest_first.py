"""The other order of test_last_release.py. Each takes minutes, so they run side by side."""

from test_last_release import Plant, go_there_and_back, install_in_guest, pytestmark  # noqa: F401


def test_an_application_notices_nothing_if_the_guest_goes_first(start, shared, monkeypatch):
    go_there_and_back((install_in_guest, Plant.install_on_host), start, shared, monkeypatch)
