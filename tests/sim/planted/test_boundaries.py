"""A simulated guest shares the machine with the truth. These tests keep the two apart."""

import re
import subprocess
from pathlib import Path

import pytest
from lab import PREFIX

SOURCES = Path(__file__).parents[3] / "src"
SHIPPED = ["bin/cotime-host", "bin/cotime-guest", "bin/cotime", "lib/libcotime.so"]
MACHINE_CLOCKS = re.compile(r"^(clock_gettime|gettimeofday|time|clock|(\w+_)?adjtimex?)$|_clock::now\(\)")

# The agent's services date logs and handovers, pace their own work and feed chrony. None of that reaches the
# estimate.
SERVICES = ("calibration_keeper", "capture", "chrony_feed", "clock_comparison", "event_log",
            "status_service", "disk_note", "handover_date", "housekeeping_pacer")


def output_of(*command):
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def archive(part):
    [found] = (PREFIX / "src").rglob(f"libcotime_{part}.a")
    return found


def users_of_machine_clocks(part):
    found = re.findall(r"\.a:(\w+)\.cpp\.o: +U (.*)", output_of("nm", "-AC", archive(part)))
    assert found
    return {name for name, symbol in found if MACHINE_CLOCKS.search(symbol)}


@pytest.mark.parametrize("part",
                         ["ptp", "sync", "rounds", "transport", "regions", "clock", "publish", "guest"])
def test_guest_logic_reads_no_clock_of_the_machine(part):
    assert users_of_machine_clocks(part) <= {*SERVICES}


def test_nor_do_the_agents_files_that_are_compiled_as_one():
    """Their object does not say which of them reads a clock, so this has to look at the sources."""
    reads = re.compile(r"(Steady|_clock)::now|read_clock|utc_now|clock_gettime|gettimeofday|adjtime")
    users = {file.stem for file in (SOURCES / "agent").iterdir() if reads.search(file.read_text())}
    assert users
    assert users <= {*SERVICES}


def test_the_search_finds_a_clock_where_there_is_one():
    assert users_of_machine_clocks("host")


@pytest.mark.parametrize("part", ["ptp", "sync", "rounds", "transport", "regions"])
def test_the_protocol_and_the_estimator_never_read_the_tsc(part):
    assert not re.search(r"\srdtscp?\b", output_of("objdump", "-d", archive(part)))


@pytest.mark.parametrize("part", ["agent", "clock"])
def test_the_agent_and_the_library_read_the_tsc_only_through_the_counter(part):
    """The counter is inlined, so this has to look at the sources."""
    files = [file for file in (SOURCES / part).rglob("*") if file.suffix in (".h", ".cpp")]
    assert files
    assert [file.name for file in files if re.search(r"rdtsc|ordered_ticks", file.read_text())] == []


@pytest.mark.parametrize("program", SHIPPED)
def test_no_shipped_program_holds_any_of_the_simulator(program):
    symbols = output_of("nm", "-C", PREFIX / program)
    assert "cotime::" in symbols
    assert "cotime::sim::" not in symbols
    assert "injector" not in output_of("objdump", "-p", PREFIX / program)
    assert b"COTIME_SIM_" not in (PREFIX / program).read_bytes()


def test_nothing_outside_the_simulator_includes_it():
    files = [file for file in SOURCES.rglob("*") if file.is_file() and SOURCES / "sim" not in file.parents]
    assert files
    assert [file.name for file in files if '#include "sim/' in file.read_text()] == []
