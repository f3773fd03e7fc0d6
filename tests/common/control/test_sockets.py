"""Whatever is sent to the agent's sockets costs it little memory and time, and its clock nothing."""

import contextlib
import json
import os
import random
import shutil
import socket
import sys
import time
from pathlib import Path

import pytest
from fuzzing import peak_kib, reply_on
from prerequisites import require_root
from rig import PREFIX, cotime, run

pytestmark = pytest.mark.usefixtures("short_holdover")

SAMPLES = (b'{"command":"status"}\n', b'{"command":"calibration.show"}\n', b'{"command":"state-folder"}\n',
           b'{"command":"capture","from":1}\n', b'{"command":"chrony","x":[1.5,null,{"y":"z"}]}\n')
PIECES = (b"[", b"{", b'{"a":', b'"', b"\\", b"\\ud800", b"\xff", b"\0", b"9", b"-", b"e9", b"\n", b" ")
MOST_GROWTH_KIB = 32 << 10
NOBODY = 65534

PESTER = """
import socket, sys, time
end = time.monotonic() + 30
while time.monotonic() < end:
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as line:
        try:
            line.connect(sys.argv[1])
            line.send(b'{"command":"status"}\\n')
        except OSError:
            pass
"""


@pytest.fixture
def agent(plant):
    plant.folder.chmod(0o755)
    plant.start_daemon()
    plant.boot("press")
    return plant.agents["press"]


def cpu_seconds(process):
    user, system = Path(f"/proc/{process.pid}/stat").read_text().rsplit(") ")[-1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def connect(path, user=None):
    line = socket.socket(socket.AF_UNIX)
    line.settimeout(4)
    own = os.geteuid()
    os.seteuid(own if user is None else user)
    try:
        line.connect(str(path))
    finally:
        os.seteuid(own)
    return line


def mutated(draw):
    request = bytearray(draw.choice(SAMPLES))
    for _ in range(draw.randint(0, 3)):
        at = draw.randrange(len(request) + 1)
        piece = draw.choice([b"", draw.randbytes(1), draw.choice(PIECES), draw.choice(PIECES)])
        request[at:at + draw.choice([0, 0, 1, 9])] = piece * draw.choice([1, 1, 1, 40, 800, 4000, 70_000])
    return bytes(request)


@pytest.mark.parametrize("user", [None, NOBODY], ids=["owner", "other"])
def test_a_guest_stays_synced_beside_drawn_requests_and_idle_connections(plant, agent, user):
    draw = random.Random(1)
    paths = sorted(path for path in plant.folder.iterdir() if path.is_socket())
    assert len(paths) == 3  # For anyone's commands, for the owner's, and for readers.
    if user:
        require_root()
        paths.remove(plant.folder / "press.clock.own.sock")
    before, peak = plant.in_guest("press", "status"), peak_kib(agent)
    answers = set()
    with contextlib.ExitStack() as idle:
        for count in range(3000):
            path = draw.choice(paths)
            reply = reply_on(connect(path, user), mutated(draw) if count % 500 else b"[" * (64 << 20))
            if path.suffix == ".sock" and reply:
                answers.add(next(iter(json.loads(reply))))
            if count % 10 == 0 and path.suffix == ".sock":
                idle.enter_context(connect(path, user)).sendall(b'{"command":')
        after = plant.in_guest("press", "status")
    assert answers == {"result", "bad_input"}
    assert after["status"] == "SYNCED" and after["dropouts"] == before["dropouts"]
    assert peak_kib(agent) - peak < MOST_GROWTH_KIB


def test_another_users_endless_line_is_cut_off_at_once(plant, agent):
    require_root()
    line = connect(plant.folder / "press.clock.sock", NOBODY)
    with line, pytest.raises(ConnectionError):
        line.sendall(bytes(4 << 20))


def test_a_user_that_asks_in_a_loop_neither_crowds_out_root_nor_keeps_the_agent_busy(plant, agent):
    require_root()
    for _ in range(2):
        plant.start(sys.executable, "-c", PESTER, plant.folder / "press.clock.sock", user=NOBODY,
                    preexec_fn=lambda: os.nice(19))
    time.sleep(1)
    began, used = time.monotonic(), cpu_seconds(agent)
    while time.monotonic() < began + 3:
        cotime("calibration", "save", "--clock", plant.clock("press"))
        time.sleep(0.1)
    assert all(process.poll() is None for process in plant.processes)
    assert cpu_seconds(agent) - used < 0.25 * (time.monotonic() - began)


def test_nor_does_it_crowd_out_another_user(plant, agent):
    require_root()
    tool = Path(shutil.copy(PREFIX / "bin/cotime", plant.folder))
    for library in PREFIX.glob("lib/libcotime.so.0"):
        shutil.copy(library, tool.parent)
    plant.start(sys.executable, "-c", PESTER, plant.folder / "press.clock.sock", user=NOBODY,
                preexec_fn=lambda: os.nice(19))
    time.sleep(1)
    for _ in range(5):
        shown = run(tool, "status", "--json", "--clock", plant.clock("press"), user=NOBODY - 1,
                    env={"LD_LIBRARY_PATH": str(tool.parent)})
        assert json.loads(shown.stdout)["pid"] == agent.pid
    assert all(process.poll() is None for process in plant.processes)
