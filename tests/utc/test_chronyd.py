"""What the daemon makes of the real chronyd's answers."""

import contextlib
import socket
import struct
import time

import pytest
from rig import wait_for
from time_daemons import Site


def send_sample(path, ahead_s):
    seconds, micros = divmod(time.time_ns() // 1000, 10**6)
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as line:
        line.sendto(struct.pack("qqd4i", seconds, micros, -ahead_s, 0, 0, 0, 0x534F434B), str(path))


@pytest.mark.parametrize("ahead_s", [0.05, -0.05])
def test_the_offset_includes_what_is_left_to_slew(plant, ahead_s):
    """This chronyd steers nothing, so all of the offset stays, while its measurements fall to 0."""
    site, path, offsets = Site(plant), plant.folder / "samples", []
    site.chronyd(f"refclock SOCK {path} poll -2 filter 1 delay 0.1")
    site.daemon()

    def has_followed_for_a_while():
        send_sample(path, ahead_s)
        if (source := site.source()).get("state") == "following":
            offsets.append((time.monotonic(), source["offset_ns"]))
        return offsets and offsets[-1][0] > offsets[0][0] + 2

    wait_for(has_followed_for_a_while, 40, "chronyd's choice")
    assert all(offset == pytest.approx(ahead_s * 1e9, rel=0.02) for _, offset in offsets), offsets
