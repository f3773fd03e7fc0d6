"""One guest's or one resource's trouble stays its own, and a lost file is mended."""

import contextlib
import fcntl
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import pytest
from rig import PREFIX, cotime, run, wait_for

MIB = 1 << 20
READER = """
import cotime, sys
clock = cotime.Clock(sys.argv[1])
print(clock.now().error_ns, flush=True)
input()
print(clock.now().error_ns)
"""


@pytest.fixture
def served(plant):
    plant.start_daemon()
    plant.boot("press")
    return plant


def is_synced(plant, name="press"):
    result = subprocess.run([PREFIX / "bin/cotime", "now", "--json", "--clock", plant.clock(name)],
                            capture_output=True, check=False)
    return result.returncode == 0 and json.loads(result.stdout)["status"] == "SYNCED"


def is_served_afresh(plant):
    """By a marker, which only a guest that watches the present region can see and recover from."""
    wait_for(lambda: is_synced(plant), 10, "SYNCED")
    before = plant.in_guest("press", "now")["disruptions"]
    wait_for(lambda: plant.on_host("status")["guests"][0]["status"] == "SYNCED", 10, "report")
    cotime("mark", "press", "--regions", plant.regions)
    assert plant.in_guest("press", "now")["disruptions"] > before
    return wait_for(lambda: is_synced(plant), 10, "SYNCED")


@pytest.mark.parametrize("lost", ["guest-press", "ring", "daemon.lock", "."])
def test_a_lost_region_is_made_again(served, lost):
    path = served.regions / lost
    if lost == ".":
        served.regions.rename(served.regions.with_suffix(".old"))
        shutil.rmtree(served.regions.with_suffix(".old"))
    else:
        path.unlink()
    wait_for(lambda: path.exists() and (served.regions / "guest-press").exists(), 2, lost)
    assert is_served_afresh(served)


def test_a_daemon_that_lost_its_lock_while_stopped_yields_to_the_next(served):
    first = served.daemon
    first.send_signal(signal.SIGSTOP)
    os.waitpid(first.pid, os.WUNTRACED)
    (served.regions / "daemon.lock").unlink()
    served.start_daemon(stderr=subprocess.PIPE, text=True)
    assert any("serving" in line for line in served.daemon.stderr)
    first.send_signal(signal.SIGCONT)
    assert first.wait(20) == 3
    assert is_served_afresh(served) and served.daemon.poll() is None


def test_a_lost_folder_of_the_clock_is_made_again(plant):
    clock = plant.folder / "run/clock"
    plant.clock = lambda name: clock
    plant.start_daemon()
    plant.boot("press")
    shutil.rmtree(clock.parent.rename(plant.folder / "gone"))
    wait_for(lambda: clock.exists() and clock.with_suffix(".sock").exists(), 2, "page and socket")
    assert is_served_afresh(plant)


def test_a_lost_control_socket_is_made_again(served):
    path = served.clock("press").with_suffix(".clock.sock")
    path.unlink()
    path.write_text("another file")
    wait_for(path.is_socket, 2, "socket")
    assert served.in_guest("press", "status")["status"] == "SYNCED"


def reaches_mapped_files():
    """Only root can open a file that is merely mapped."""
    return os.access(next(os.scandir("/proc/self/map_files")), os.R_OK)


@pytest.mark.parametrize("agent", ["paused", "dead"])
def test_a_guest_whose_regions_were_replaced_unseen_is_unbounded_or_reported(served, agent):
    exit_code = int(agent == "dead" and not reaches_mapped_files())
    reader = served.start(sys.executable, "-c", READER, served.clock("press"), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, text=True,
                          env={"PYTHONPATH": PREFIX / "lib/python3/dist-packages"})
    reader.stdout.readline()
    served.kill(served.daemon)
    if agent == "dead":
        served.kill(served.agents["press"])
    else:
        served.agents["press"].send_signal(signal.SIGSTOP)
    for file in served.regions.iterdir():
        file.unlink()
    served.start_daemon()
    told = [cotime(command, "press", "--regions", served.regions, expect=exit_code)
            for command in ("provision", "mark")]
    if exit_code:
        assert all("must be restarted" in result.stderr for result in told)
    else:
        assert int(reader.communicate("\n")[0]) == 2**63 - 1


def test_a_container_that_hides_the_regions_reads_like_any_other_application(served):
    hidden = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
              'mount -t tmpfs tmpfs "$0" && exec "$@"', served.regions]
    if subprocess.call([*hidden, "true"]) != 0:
        pytest.skip("this machine allows no private mount")
    now = [*hidden, PREFIX / "bin/cotime", "now", "--json", "--clock", served.clock("press")]
    assert json.loads(run(*now).stdout)["status"] == "SYNCED"
    served.kill(served.agents["press"])
    assert "hidden from this process" in run(*now, expect=3).stderr


def test_a_reader_that_locks_the_region_does_not_keep_the_next_agent_out(served):
    served.kill(served.agents["press"])
    with open(served.regions / "guest-press", "rb") as lent:
        fcntl.lockf(lent, fcntl.LOCK_SH)
        served.boot("press")
        assert is_served_afresh(served)


def test_a_region_that_is_removed_again_and_again_stops_neither_program(served):
    until = time.monotonic() + 2
    while time.monotonic() < until:
        (served.regions / "guest-press").unlink(missing_ok=True)
    assert is_served_afresh(served)
    assert served.agents["press"].poll() is None and served.daemon.poll() is None


@pytest.mark.parametrize("file", ["guest-idle", "ring"])
def test_a_file_that_is_cut_short_costs_no_other_guest_its_lane(served, file):
    cotime("provision", "idle", "--regions", served.regions)
    maps = Path(f"/proc/{served.daemon.pid}/maps")
    wait_for(lambda: "guest-idle" in maps.read_text(), 20, "admission")
    os.truncate(served.regions / file, 0)
    time.sleep(1)
    assert served.daemon.poll() is None
    assert served.in_guest("press", "status")["since_last_sample_ns"] < 500_000_000


FULL_MEMORY = """
mount -t tmpfs -o size=1m tmpfs "$1" || exit 77
cd "$1"
B="$2/bin"
$B/cotime provision press --regions . > /dev/null
$B/cotime-host --regions . --state "$3/host" --metrics off & daemon=$!
until [ -e timescale ]; do sleep 0.01; done
kill $daemon; wait $daemon
head -c 16 guest-press > guest-sparse; truncate -s 1m guest-sparse
touch spare; truncate -s 4k spare; fallocate -l 4k spare; cat /dev/zero > filler 2> /dev/null; rm spare
$B/cotime provision late --regions .; echo "provision: $?"
$B/cotime-guest --regions . --name sparse --clock "$3/sparse" --state "$3/guest"; echo "agent: $?"
$B/cotime-host --regions . --state "$3/host" --metrics off & daemon=$!
$B/cotime-guest --regions . --name press --clock "$3/clock" --state "$3/guest" & agent=$!
for try in $(seq 100); do
  $B/cotime now --clock "$3/clock" 2> /dev/null | grep -w SYNCED && break; sleep 0.1
done
kill $agent $daemon; wait $daemon; echo "daemon: $?"; wait
"""


def test_full_memory_refuses_only_the_guest_that_has_no_room(tmp_path):
    private = ["unshare", "--user", "--map-root-user", "--mount"]
    (tmp_path / "shm").mkdir()
    if subprocess.call([*private, "mount", "-t", "tmpfs", "tmpfs", tmp_path / "shm"]) != 0:
        pytest.skip("this machine allows no private mount")
    result = run(*private, "sh", "-c", FULL_MEMORY, "sh", tmp_path / "shm", PREFIX, tmp_path, timeout=60)
    for line in ["provision: 3", "agent: 3", "SYNCED", "daemon: 0"]:
        assert line in result.stdout, result
    assert "guest sparse is not served: cannot map ./guest-sparse: No space left on device" in result.stderr


def test_a_log_that_nobody_reads_holds_up_neither_a_guest_nor_a_stop(plant):
    reading, writing = os.pipe()
    os.write(writing, bytes(fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ)))
    plant.start_daemon(stderr=writing)
    plant.boot("press", stderr=writing)
    plant.boot("lathe")
    for process in [plant.daemon, plant.agents["press"]]:
        process.terminate()
        assert process.wait(5) == 0
    os.close(reading)
    os.close(writing)


def test_a_limit_on_file_size_fails_a_save_but_not_the_agent(served):
    resource.prlimit(served.agents["press"].pid, resource.RLIMIT_FSIZE, (1, 1))
    assert "not saved" in cotime("calibration", "save", "--clock", served.clock("press"), expect=3).stderr
    assert served.in_guest("press", "status")["status"] == "SYNCED"


def test_idle_clients_keep_nobody_from_the_agent(served):
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(socket.socket(socket.AF_UNIX)).connect(f"{served.clock('press')}.sock")
        assert served.in_guest("press", "status")["status"] == "SYNCED"


def test_idle_clients_keep_nobody_from_the_metrics(plant):
    address = plant.free_address()
    host, port = address.split(":")
    plant.start_daemon(address)
    plant.boot("press")
    with contextlib.ExitStack() as stack:
        for number in range(300):
            stack.enter_context(socket.create_connection((host, port))).send(b"GET /metr"[:number % 9])
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=3) as page:
            assert b'guest="press"' in page.read()
