"""The README lists just the bugs that have a test which is expected to fail."""

import re

from rig import SOURCE


def test_each_known_issue_has_a_test_and_each_such_test_an_issue():
    issues = (SOURCE / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    listed = set(re.findall(r"journal/bugs/([\w-]+)\.md\)", issues))
    tests = [file for ending in ("py", "cpp") for file in (SOURCE / "tests").rglob(f"*.{ending}")
             if file.parent.name != "support"]
    marked = {name for file in tests for name in re.findall(r'known_bug\(\s*"([\w-]+)"', file.read_text())}
    assert listed == marked
