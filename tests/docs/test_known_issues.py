"""Each test that is expected to fail is for one of the README's open bugs, or for a promise's limit."""

import re

from rig import SOURCE

LIMITS_WITH_NO_MARK = {"deleted-region-passes-for-a-shutdown", "wide-envelope-is-never-synced"}


def bugs_in(text):
    return set(re.findall(r"journal/bugs/([\w-]+)\.md\)", text))


def test_each_known_issue_has_a_test_and_each_such_test_an_issue_or_a_limit():
    listed = bugs_in((SOURCE / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0])
    limits = bugs_in((SOURCE / "docs/reference/promises.md").read_text())
    tests = [file for ending in ("py", "cpp") for file in (SOURCE / "tests").rglob(f"*.{ending}")
             if file.parent.name != "support"]
    marked = {name for file in tests for name in re.findall(r'known_bug\(\s*"([\w-]+)"', file.read_text())}
    assert listed == marked - limits
    assert limits - marked == LIMITS_WITH_NO_MARK
