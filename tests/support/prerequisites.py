"""What a test needs of the machine, such as root or real-time priority."""

import os

import pytest


def require(present, what):
    """Skips the test on a machine that lacks it. In CI that fails, so that no check goes unmade."""
    if present:
        return
    if os.environ.get("CI"):
        pytest.fail(f"this test needs {what}")
    pytest.skip(f"needs {what}")


def require_root():
    require(os.geteuid() == 0, "root")
