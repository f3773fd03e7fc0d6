"""The reference steps while no daemon runs, and the guest is marked before one is back."""

import os
import signal
import struct
import time

import cotime
import pytest
from rig import PREFIX, responders_of, wait_for

SECOND = 10**9


@pytest.mark.parametrize("paused", [False, True], ids=["running", "paused"])
@pytest.mark.parametrize("step_ns, notes_lost", [(0, False), (5_000_000, False), (-2 * SECOND, False),
                                                 (5_000_000, True)])
def test_a_stamp_from_before_the_marker_keeps_its_bound_only_if_nothing_stepped(
        plant, step_ns, notes_lost, paused):
    upsets = plant.folder / "upsets"
    offset = time.clock_gettime_ns(time.CLOCK_TAI) - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)

    def start_daemon(step):
        upsets.write_bytes(struct.pack("<q24x", step))
        plant.start_daemon("off", "--reference", "tai", "--steering-limit-ppm", 1, env=os.environ | {
            "LD_PRELOAD": str(PREFIX / "tests/other-host.so"), "OTHER_UTC": f"{offset} 0",
            "OTHER_UPSETS": str(upsets)})

    def has_a_bound(stamp):
        return clock.convert([stamp])[0].error_ns != cotime.UNBOUNDED

    def has_exchanged_since(moment):
        since = plant.in_guest("press", "status")["since_last_sample_ns"]
        return since is not None and since < time.monotonic_ns() - moment - SECOND // 5

    start_daemon(0)
    plant.boot("press")
    with cotime.Clock(plant.clock("press")) as clock:
        confirmed, taken_at = clock.stamp(), time.monotonic_ns()
        wait_for(lambda: has_exchanged_since(taken_at), 20, "exchanges")
        plant.kill(plant.daemon)
        young = clock.stamp()
        agent = plant.agents["press"]
        if paused:  # It then finds the marker and the next daemon's word at one look.
            agent.send_signal(signal.SIGSTOP)
            os.waitpid(agent.pid, os.WUNTRACED)
        plant.on_host("mark", "press")
        if not paused:
            plant.wait_until("press", "HOLDOVER")
        assert has_a_bound(young)
        if notes_lost:
            (plant.regions / "daemon.notes").unlink()
        restarted = time.monotonic_ns()
        start_daemon(step_ns)
        wait_for(lambda: responders_of(plant.daemon), 20, "daemon")
        agent.send_signal(signal.SIGCONT)
        wait_for(lambda: has_exchanged_since(restarted) or not has_a_bound(young), 20, "the daemon's word")
        assert has_a_bound(young) == (step_ns == 0)
        assert has_a_bound(confirmed)
