"""Runs `cotime qualify`, and reads its report."""

import json

from rig import cotime


def health(report):
    assert all(check["fix"] for check in report["checks"] if check["health"] == "BROKEN")
    return {check["link"]: check["health"] for check in report["checks"]}


def qualify(*arguments, expect=0):
    report = json.loads(cotime("qualify", "--seconds", 3, "--json", *arguments, expect=expect).stdout)
    assert report["pass"] == (expect == 0)
    return report
