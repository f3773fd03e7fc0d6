"""Every relative link in the documents leads to a file, and to a heading of it if it names one."""

import re

from rig import SOURCE

FOLDERS = ("bench", "docs", "experiments", "journal", "src", "tests")
DOCUMENTS = [*SOURCE.glob("*.md"), *(page for folder in FOLDERS for page in (SOURCE / folder).rglob("*.md"))]


def prose(document):
    return re.sub(r"^```.*?^```", "", document.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(document):
    """As GitHub makes them."""
    headings = re.findall(r"^#+ (.*)", prose(document), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading).lower().replace(" ", "-") for heading in headings}


def leads_somewhere(document, link):
    file, _, anchor = link.partition("#")
    target = document.parent / file if file else document
    return target.exists() and (not anchor or anchor in anchors(target))


def test_no_link_is_broken():
    links = [(document, link) for document in DOCUMENTS
             for link in re.findall(r"\]\(([^)\s:]+)\)", prose(document))]
    assert links
    broken = [f"{document.relative_to(SOURCE)}: {link}" for document, link in links
              if not leads_somewhere(document, link)]
    assert not broken, "\n".join(broken)


def test_the_guide_sends_an_upgrade_to_the_checks_of_this_release():
    release = re.search(r"^## (\S+)", prose(SOURCE / "CHANGELOG.md"), re.MULTILINE)[1]
    upgrades = prose(SOURCE / "docs/guide/rollout.md").partition("\n## Upgrades\n")[2]
    assert re.search(r"CHANGELOG\.md#(\w+)", upgrades)[1] == release.replace(".", "").lower()
