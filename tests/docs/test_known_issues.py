"""The README and docs/known-issues.md list just the bugs whose tests are expected to fail, each once."""

import re

from rig import SOURCE


def bugs_in(text):
    return re.findall(r"journal/bugs/([\w-]+)\.md\)", text)


def test_each_known_issue_has_a_test_and_each_such_test_an_issue():
    tests = [file for ending in ("py", "cpp") for file in (SOURCE / "tests").rglob(f"*.{ending}")
             if file.parent.name != "support"]
    marked = {name for file in tests for name in re.findall(r'known_bug\(\s*"([\w-]+)"', file.read_text())}
    open_bugs, _, untested = (SOURCE / "README.md").read_text().partition("<summary>Not yet tested</summary>")
    limits = (SOURCE / "docs/known-issues.md").read_text()
    assert sorted(bugs_in(open_bugs) + bugs_in(limits)) == sorted(marked)
    assert not marked.intersection(bugs_in(untested))
