"""docs/known-issues.md lists just the bugs that have a test which is expected to fail."""

import re

from rig import SOURCE


def bugs_in(document):
    return re.findall(r"journal/bugs/([\w-]+)\.md\)", (SOURCE / document).read_text())


def test_each_known_issue_has_a_test_and_each_such_test_an_issue():
    tests = [file for ending in ("py", "cpp") for file in (SOURCE / "tests").rglob(f"*.{ending}")
             if file.parent.name != "support"]
    marked = {name for file in tests for name in re.findall(r'known_bug\(\s*"([\w-]+)"', file.read_text())}
    assert sorted(bugs_in("docs/known-issues.md")) == sorted(marked)


def test_the_readme_names_no_other_bug():
    assert set(bugs_in("README.md")) <= set(bugs_in("docs/known-issues.md"))
