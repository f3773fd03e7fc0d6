"""report.html, as headless Chromium builds it."""

import os
import re
import subprocess
from pathlib import Path

import pytest

COTIME = Path(os.environ["COTIME_PREFIX"]) / "bin" / "cotime"
OUTAGE = "[[event]]\nkind = 'kill'\nprocess = 'host'\nat = 1\nuntil = 2.5\n"
FALSE_FLOOR = """[[group]]
floor_to_host_ns = 1200
[[event]]
kind = 'delay'
direction = 'to_guest'
where = 'hidden'
ns = 1200
"""


def rendered(folder, text, name="scenario.toml"):
    """The page's elements after its script has run, without the scripts themselves."""
    (folder / name).write_text(text)
    subprocess.run([COTIME, "sim", folder / name, "--virtual", "--seed", "1", "--out", folder])
    flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
             "--disable-background-networking", "--disable-component-update", "--enable-logging=stderr",
             f"--user-data-dir={folder / 'profile'}"] + (["--no-sandbox"] if os.geteuid() == 0 else [])
    browser = subprocess.run(["chromium", *flags, "--dump-dom", (folder / "report.html").as_uri()],
                             capture_output=True, text=True, check=True, timeout=120)
    assert "CONSOLE" not in browser.stderr
    return re.sub(r"<script.*?</script>", "", browser.stdout, flags=re.S)


@pytest.mark.parametrize("guests", [24, 256])
def test_shows_the_verdict_every_guest_and_the_faults(tmp_path, guests):
    page = rendered(tmp_path, f"seconds = 3\nguests = {guests}\n{OUTAGE}")
    assert ">Every promise held</h1>" in page
    assert "VIRTUAL time" in page
    assert page.count('class="row"') == guests
    assert "kill host, 1.000 to 2.500 s" in page
    assert 'aria-label="Delays on the ring"' in page
    assert "NaN" not in page and "undefined" not in page
    assert not re.search(r"\b(src|href)=|url\(", page)


def test_shows_a_breach(tmp_path):
    page = rendered(tmp_path, f"seconds = 3\nguests = 2\n{FALSE_FLOOR}")
    assert ">A promise or a check was broken</h1>" in page
    assert "broken: SYNCED means 1 us" in page
    assert 'class="breach"' in page


def test_dropouts_do_not_look_like_breaches(tmp_path):
    page = rendered(tmp_path, f"seconds = 8\nguests = 22\n{OUTAGE.replace('2.5', '7')}")
    assert ">Every promise held</h1>" in page
    assert "Guests left SYNCED 22 times in all" in page
    assert "dropouts, worst guest<b>1</b>" in page
    assert page.count('fill="var(--dropout)"') == 22
    assert 'class="breach"' not in page and 'fill="var(--bad)"' not in page


def test_a_file_name_stays_text(tmp_path):
    folder = tmp_path / "<"
    folder.mkdir()
    page = rendered(folder, "seconds = 1\nguests = 1\n", "script><img src=x>.toml")
    assert "&lt;/script&gt;&lt;img src=x&gt;.toml" in page
    assert "<img" not in page
