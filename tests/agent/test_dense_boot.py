"""Many guests that share one core boot at once. The daemon has another.

How long that takes depends on the machine, and the benchmarks `dense` and `round` measure it.
"""

import json
import os
import resource
import subprocess
import time

from known_bug import known_bug, the_bug
from plant import Plant
from rig import PREFIX, wait_for

CORES = sorted(os.sched_getaffinity(0))
IDLE_GUEST = 'echo; read _; exec "$@"'
# Both the loop and the guest's command wait for the end of their input. The loop ends with the command.
BUSY_GUEST = """exec 3<&0
timeout --foreground 60 sh -c 'echo; read _; while kill -0 $0; do :; done' $$ <&3 2>/dev/null &
read _; exec "$@" """


def boot(plant, count, script, together=True):
    """Returns the seconds until every guest is SYNCED, which must happen in the end. Unless they must be so
    `together`, a guest counts once it has been SYNCED. It ends the programs."""
    os.sched_setaffinity(0, CORES[:1])
    plant.start_daemon()
    wait_for((plant.regions / "ring").exists, 20, "daemon")
    names = [f"guest{number}" for number in range(count)]
    gate, opener = os.pipe()
    guests = [plant.start("taskset", "-c", CORES[-1], "sh", "-c", script, "sh", PREFIX / "bin/cotime-guest",
                          "--regions", plant.regions, "--name", name, "--clock", plant.clock(name),
                          "--state", plant.folder / name, "--rescue-priority", 0,
                          stdin=gate, stdout=subprocess.PIPE, start_new_session=True) for name in names]
    os.close(gate)
    assert all(guest.stdout.readline() for guest in guests)
    began = time.monotonic()
    os.close(opener)
    synced = set()

    def all_are_synced():
        status = [PREFIX / "bin/cotime", "status", "--json", "--regions", plant.regions]
        rows = json.loads(subprocess.run(status, stdout=subprocess.PIPE).stdout or "{}").get("guests", [])
        if together:
            synced.clear()
        synced.update(row["name"] for row in rows if row["status"] == "SYNCED")
        return set(names) <= synced

    wait_for(all_are_synced, 90, "SYNCED")
    took = time.monotonic() - began
    for guest in guests:  # One by one, each would wait for the core in order to end.
        guest.kill()
    for program in (*guests, plant.daemon):
        plant.kill(program)
    for guest in guests:
        guest.stdout.close()
    return took


def test_every_guest_of_a_dense_boot_is_synced_in_the_end(plant):
    boot(plant, 64, BUSY_GUEST)


@known_bug("crowd-boots-late")
def test_a_crowd_of_idle_guests_is_synced_within_3_s_of_its_boot(plant):
    """How many guests are too many depends on the core's speed, so the crowd grows until one is late.
    It grows in small steps, since half as many again can take ten times as long. A late crowd may overload
    the core, on which a few guests are then in HOLDOVER at almost any moment."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # The last crowd would leave each guest about the time that the kernel needs to start any program.
    for count in (round(256 * (7 / 6) ** step) for step in range(17)):
        host = Plant(plant.folder / str(count), plant.regions / str(count))
        host.folder.mkdir()
        host.processes = plant.processes  # The fixture ends them after a failure.
        took = boot(host, count, IDLE_GUEST, together=False)
        print(f"the last of {count} guests took {took:.1f} s")
        with the_bug():
            assert took <= 3
