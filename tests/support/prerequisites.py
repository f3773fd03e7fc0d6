"""What a test needs of the machine, such as root or real-time priority. This is also a plugin of pytest.

In CI every skip fails, so that no check goes unmade. The exception is a check that `could_not_judge`, which
scripts/test counts.
"""

import os

import pytest

NOT_JUDGED = "could not judge: "
lacking = []  # What the present test has gone without.


def require(present, what):
    if not present:
        pytest.skip(f"needs {what}")


def require_root():
    require(os.geteuid() == 0, "root")


def go_without(what):
    """The test goes on with its other checks, but can end as a skip at best."""
    lacking.append(what)


def could_not_judge(why):
    """For a claim about time, in a run whose own circumstances kept it from being put to the test."""
    if tally := os.environ.get("COTIME_SKIPPED_CHECKS"):
        with open(tally, "a") as lines:
            print(os.environ["PYTEST_CURRENT_TEST"], why, sep=": ", file=lines)
    pytest.skip(NOT_JUDGED + why)


def refuse_skip_in_ci(report):
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        if NOT_JUDGED not in (reason := report.longrepr[2]):
            report.outcome, report.longrepr = "failed", f"CI allows no skip. {reason}"


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if call.when == "call" and report.passed and lacking:
        report.outcome, report.longrepr = "skipped", (str(item.path), 0, f"needs {lacking[0]}")
    if call.when == "teardown":
        lacking.clear()
    refuse_skip_in_ci(report)


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    refuse_skip_in_ci((yield).get_result())
