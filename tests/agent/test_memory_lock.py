"""The daemon and the agent keep what a round needs in memory, or say that they cannot."""

import os
import re
import resource
import subprocess
from pathlib import Path

import pytest
from rig import PREFIX, run, wait_for

MIB = 1 << 20
WITH_SWAP = os.environ | {"LD_PRELOAD": str(PREFIX / "tests/pretend-swap.so")}
WITHOUT_SWAP = WITH_SWAP | {"SWAP_PAGES": "0"}
UNPRIVILEGED = ["setpriv", "--bounding-set", "-ipc_lock"] if os.geteuid() == 0 else []


def mappings_of(process):
    """The permissions, name, size, resident size and flags of each."""
    pattern = r"^\w+-\w+ (\S+)(?: \S+){3} *(.*)\nSize: +(\d+)(?s:.*?)^Rss: +(\d+)(?s:.*?)^VmFlags:(.*)"
    return re.findall(pattern, Path(f"/proc/{process.pid}/smaps").read_text(), re.MULTILINE)


def evictable_code(process):
    return [name for access, name, size, resident, flags in mappings_of(process)
            if "x" in access and name.startswith("/") and "libsqlite3" not in name
            and ("lo" not in flags.split() or resident != size)]


def swappable_data(process):
    return [name for access, name, _, _, flags in mappings_of(process)
            if "w" in access and "lo" not in flags.split()]


def start_both(plant, limit, env, wrapper=UNPRIVILEGED):
    def start(program, *flags):
        return plant.start("prlimit", f"--memlock={limit}:", *wrapper, PREFIX / "bin" / program, "--regions",
                           plant.regions, "--state", plant.folder / program, *flags, env=env)

    programs = [start("cotime-host", "--metrics", "off"),
                start("cotime-guest", "--name", "press", "--clock", plant.clock("press"))]
    plant.wait_until("press", "SYNCED")
    return programs


def refusals(plant):
    status = plant.on_host("status")
    return ["memory_lock" in each.get("shortfalls", []) for each in (status["daemon"], *status["guests"])]


def test_all_code_is_resident_and_locked_within_a_plain_users_limit(plant):
    for program in start_both(plant, 8 * MIB, WITHOUT_SWAP):
        wait_for(lambda: not evictable_code(program), 10, "locked code")
    assert refusals(plant) == [False, False]


def test_a_refusal_is_a_shortfall_until_the_limit_is_raised(plant):
    programs = start_both(plant, 0, WITHOUT_SWAP)
    wait_for(lambda: refusals(plant) == [True, True], 10, "shortfalls")
    assert run(PREFIX / "bin/cotime", "doctor", "--regions", plant.regions).stdout.count("cannot lock") >= 2
    for program in programs:
        resource.prlimit(program.pid, resource.RLIMIT_MEMLOCK, (8 * MIB, 8 * MIB))
    wait_for(lambda: refusals(plant) == [False, False], 10, "end of the shortfalls")
    assert not any(map(evictable_code, programs))


def test_beside_swap_space_a_finite_limit_locks_the_code_and_is_a_shortfall(plant):
    programs = start_both(plant, 8 * MIB, WITH_SWAP)
    wait_for(lambda: refusals(plant) == [True, True], 10, "shortfalls")
    assert not any(map(evictable_code, programs))
    plant.in_guest("press", "calibration", "save")


def test_beside_swap_space_all_data_is_locked_and_no_more_of_it_is_resident(plant):
    if subprocess.call(["prlimit", "--memlock=0:", "python3", "-c",
                        "import ctypes; exit(ctypes.CDLL(None).mlockall(2))"]) != 0:
        pytest.skip("this user may not lock memory without limit")
    programs = start_both(plant, 8 * MIB, WITH_SWAP, wrapper=[])
    plant.boot("lathe")  # The daemon maps this region later.
    for program in programs:
        wait_for(lambda: not swappable_data(program) and not evictable_code(program), 10, "locked data")
        private = sum(int(resident) for access, _, _, resident, _ in mappings_of(program) if access == "rw-p")
        assert private << 10 < 8 * MIB, "a whole stack is resident"
    assert not any(refusals(plant))
