"""The commands of the manual's guide, for tests that run them as they are written."""

import re

from rig import SOURCE


def commands_in(page, heading):
    """The shell blocks between that heading and the next."""
    text = (SOURCE / "docs/guide" / page).read_text()
    section = re.search(rf"^#+ {heading}\n(.*?)(?=^#+ |\Z)", text, re.DOTALL | re.MULTILINE)[1]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
