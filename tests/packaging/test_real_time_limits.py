"""What a guest on a real-time kernel still cannot do."""

import pytest

from image import REAL_TIME_KERNEL
from known_bug import known_bug, the_bug
from rig import wait_for
from test_dead_device import Guest


@known_bug("restored-real-time-guest-hangs-at-its-end")
@pytest.mark.parametrize("command, last_words", [
    ("systemctl poweroff", "cannot switch itself off"),
    ("echo '<0>last words' >/dev/kmsg; reboot -f", "last words")], ids=["lockdown", "forced"])
def test_a_restored_guest_ends(power_on, shared, command, last_words):
    guest = Guest(power_on, shared, REAL_TIME_KERNEL, "lockdown=confidentiality")
    guest.start_agent()
    guest.save_and_restore()
    guest.begin_to_end(command)
    wait_for(lambda: guest.is_off() or last_words in guest.shell.console.read_text(errors="replace"), 120,
             "last words")
    with the_bug():
        wait_for(guest.is_off, 10, "end")
