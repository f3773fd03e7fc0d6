"""A plugin of pytest, which deals a file's cases out to processes by GoogleTest's two variables."""

import os

import pytest

# A program that a test starts must run all its own cases.
PARTS = int(os.environ.pop("GTEST_TOTAL_SHARDS", 1))
PART = int(os.environ.pop("GTEST_SHARD_INDEX", 0))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Every part must collect the same cases in the same order, so no list of them may be random."""
    config.hook.pytest_deselected(items=[item for index, item in enumerate(items) if index % PARTS != PART])
    items[:] = items[PART::PARTS]


def pytest_sessionfinish(session, exitstatus):
    """`-k` may select fewer cases than there are parts. The first part still fails if it selects none."""
    if exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED and PART > 0:
        session.exitstatus = pytest.ExitCode.OK
