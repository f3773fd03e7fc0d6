"""What every view shows of a host whose kernel has linuxptp's word in it: an error of 0, and its growth."""

import os
import time
import urllib.request

from rig import PREFIX, cotime, wait_for

UNBOUNDED = 2**63 - 1


def test_linuxptp_gives_no_error_and_is_not_synchronized_once_it_falls_silent(plant):
    def last_word_was(seconds_ago):
        (plant.folder / "new").write_text(str(500 * seconds_ago))
        (plant.folder / "new").rename(plant.folder / "maxerror")

    def shown(synchronized):
        clocks = [view.get("host_clock", {}) for view in (
            plant.in_guest("press", "now"), plant.in_guest("press", "status"), plant.on_host("status"))]
        return all(clock.get("synchronized") is synchronized for clock in clocks) and clocks

    def check(synchronized, words):
        for clock in wait_for(lambda: shown(synchronized), 20, f"synchronized = {synchronized}"):
            assert clock["max_error_ns"] == clock["estimated_error_ns"] == UNBOUNDED
        assert words in cotime("status", "--clock", plant.clock("press")).stdout
        assert any(words in link["detail"] for link in plant.in_guest("press", "doctor")["links"])
        wait_for(lambda: {f"cotime_host_clock_synchronized {synchronized:d}",
                          "cotime_host_clock_max_error_seconds +Inf"} <= metrics(), 20, "such metrics")

    def metrics():
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{address}/metrics", timeout=20) as reply:
            return set(reply.read().decode().splitlines())

    address = plant.free_address()
    last_word_was(1)
    plant.start_daemon(address, env=os.environ | {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"),
                                                  "OTHER_MAXERROR": str(plant.folder / "maxerror")})
    plant.boot("press")
    check(True, "synchronized with no stated error")
    for second in range(2, 10):  # No faster than the kernel would count.
        last_word_was(second)
        time.sleep(1)
    check(False, "not synchronized")
