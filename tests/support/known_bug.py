"""Tests of the open bugs and the proved limits. Each is named after its file in journal/bugs.

    @known_bug("some-name")
    def test_what_is_promised(plant):
        ...  # Set-up and controls. A failure here is a real one.
        with the_bug():
            assert what_is_promised

A fix takes off the mark and the `with` line.
"""

import contextlib

import pytest


class BugShown(Exception):
    pass


def known_bug(name):
    """The test must fail inside `the_bug()`, every time."""
    return pytest.mark.xfail(reason=f"known bug: {name}", raises=BugShown, strict=True)


@contextlib.contextmanager
def the_bug():
    try:
        yield
    except AssertionError as failure:
        raise BugShown(str(failure)) from failure
