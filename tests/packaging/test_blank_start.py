"""A VM that starts while the hook cannot run has a device of zeros, which its kernel takes for a disk."""

import pytest

from image import REAL_TIME_KERNEL, STOCK_KERNEL
from libvirt_guest import Guest
from rig import wait_for


@pytest.mark.parametrize("kernel", [STOCK_KERNEL, REAL_TIME_KERNEL])
def test_it_gets_a_clock_from_its_next_restore_and_can_shut_down(power_on, shared, kernel):
    guest = Guest(power_on, shared, kernel, broken_hook=True)
    assert guest.shell.attempt("udevadm settle; systemctl start cotime-guest 2>&1")[1] == 1
    guest.host.run("umount", "/usr/bin/cotime")
    for _ in range(2):
        guest.save_and_restore()
        wait_for(guest.has_bound, 60, "bound")
    guest.shell.sh("(sync /dev/pmem0 && touch /run/flushed) >/dev/null 2>&1 &")
    wait_for(lambda: guest.shell.attempt("test -e /run/flushed")[1] == 0, 30, "end of a flush")
    guest.end("systemctl poweroff")
