"""64 busy guests that share one core boot at once. The daemon has another."""

import json
import os
import subprocess
import time

from known_bug import known_bug, the_bug
from rig import PREFIX, wait_for

# Which boot of 64 is late is a matter of chance. A machine that is too fast for any gets more guests.
CROWDS = [64] * 40 + [128, 256, 512]
CORES = sorted(os.sched_getaffinity(0))
# Both the loop and the guest's command wait for the end of their input. The loop ends with the command.
GUEST = """exec 3<&0
timeout --foreground 60 sh -c 'echo; read _; while kill -0 $0; do :; done' $$ <&3 2>/dev/null &
read _; exec "$@" """


def seconds_to_boot(plant, names):
    gate, opener = os.pipe()
    guests = [plant.start("taskset", "-c", CORES[-1], "sh", "-c", GUEST, "sh", PREFIX / "bin/cotime-guest",
                          "--regions", plant.regions, "--name", name, "--clock", plant.clock(name),
                          "--state", plant.folder / name, "--rescue-priority", 0,
                          stdin=gate, stdout=subprocess.PIPE, start_new_session=True) for name in names]
    os.close(gate)
    assert all(guest.stdout.readline() for guest in guests)
    os.close(opener)
    began = time.monotonic()

    def all_are_synced():
        status = [PREFIX / "bin/cotime", "status", "--json", "--regions", plant.regions]
        rows = json.loads(subprocess.run(status, stdout=subprocess.PIPE).stdout or "{}").get("guests", [])
        return set(names) <= {row["name"] for row in rows if row["status"] == "SYNCED"}

    wait_for(all_are_synced, 90, "SYNCED")
    took = time.monotonic() - began
    for guest in guests:
        guest.kill()
    for guest in guests:
        guest.wait()
    for name in names:
        (plant.regions / f"guest-{name}").unlink()
    print(f"the last was SYNCED after {took:.2f} s")
    return took


@known_bug("busy-guests-beside-heavy-real-time-loops")
def test_every_guest_is_synced_within_3_s(plant):
    os.sched_setaffinity(0, CORES[:1])
    plant.start_daemon()
    wait_for((plant.regions / "ring").exists, 20, "daemon")
    for boot, guests in enumerate(CROWDS):
        took = seconds_to_boot(plant, [f"guest{boot}-{number}" for number in range(guests)])
        with the_bug():
            assert took <= 3
