"""When the real programs set a guest's clock: at its first sync, and by consent."""

import json
import mmap
import select
import socket
import time

import pytest
from counter_file import CounterFile
from rig import PREFIX, wait_for

SECOND = 10**9


@pytest.fixture
def counter(plant):
    plant.start_daemon()
    plant.boot("bystander")
    return CounterFile(plant.folder / "counter", plant.clock("bystander"))


@pytest.mark.parametrize("on_host", [False, True])
def test_a_lost_page_does_not_pass_for_the_epoch_that_was_asked_for(plant, counter, on_host):
    def status():
        return plant.in_guest("press", "status")

    plant.boot("press", *counter.flags)
    counter.jump(1000 * SECOND)
    wait_for(lambda: status()["needs_new_epoch"], 20, "wait for a new epoch")
    plant.kill(plant.daemon)
    plant.on_host("mark", "press")  # The evidence goes, so the consent has to wait for the daemon.
    before = status()
    wait_for(lambda: status()["rounds"] > before["rounds"] + 2, 20, "rounds")
    place = ["press", "--regions", plant.regions] if on_host else ["--clock", plant.clock("press")]
    asked = plant.start(PREFIX / "bin/cotime", "new-epoch", *place)
    while asked.poll() is None:
        plant.clock("press").unlink(missing_ok=True)
        time.sleep(0.1)
    assert asked.returncode == 3
    wait_for(plant.clock("press").exists, 20, "page")
    assert plant.in_guest("press", "now")["epoch"] != before["epoch"]
    plant.start_daemon()
    plant.wait_until("press", "SYNCED")


@pytest.mark.parametrize("command", ["new-epoch", "status"])
def test_a_stop_waits_for_no_command_that_waits_for_a_round(plant, command):
    """`cotime new-epoch` sends both. A request that lacks its line's end is taken up as the agent stops."""
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.daemon)
    with socket.socket(socket.AF_UNIX) as asker, socket.socket(socket.AF_UNIX) as later:
        for connection in asker, later:
            connection.connect(f"{plant.clock('press')}.own.sock")
        asker.sendall(json.dumps({"command": command}).encode())
        later.sendall(b'{"command": "name"}\n')
        assert later.recv(100)  # So the first has been let in.
        plant.agents["press"].terminate()
        reply = json.loads(asker.makefile().readline())
    assert "the agent is stopping" in reply.get("error", "")
    assert reply["bad_input"] == (command == "new-epoch")  # Exit code 2: no consent stands.
    assert plant.agents["press"].wait() == 0


@pytest.mark.parametrize("last_step, exit_code", [("status", 2), ("queue", 2), ("accept", 2), ("read", 3)])
def test_no_consent_stands_if_the_agent_stops_before_it_has_read_one(plant, last_step, exit_code):
    """A stand-in for the agent, since the real one's stop seldom falls between the two requests."""
    with socket.socket(socket.AF_UNIX) as listener:
        listener.settimeout(20)
        listener.bind(f"{plant.clock('press')}.sock")
        listener.listen()
        command = plant.start(PREFIX / "bin/cotime", "new-epoch", "--clock", plant.clock("press"))
        with listener.accept()[0] as first:
            assert b"status" in first.recv(100)
            if last_step == "status":
                listener.close()
            first.sendall(b'{"result": {}}\n')
        if last_step == "queue":
            assert select.select([listener], [], [], 20)[0]
        elif last_step != "status":
            with listener.accept()[0] as second:
                assert b"new-epoch" in second.recv(100, socket.MSG_PEEK if last_step == "accept" else 0)
    assert command.wait() == exit_code


def test_the_first_sync_is_right_though_the_counter_is_below_zero(plant, counter):
    counter.jump(-10**8 * SECOND)  # More than any host has been up.
    plant.start_agent("press", *counter.flags)
    wait_for(plant.clock("press").exists, 20, "page")
    wait_for(lambda: plant.in_guest("press", "now")["error_ns"] < 2**63 - 1, 20, "bound")
    first = plant.in_guest("press", "now")
    later = plant.in_guest("bystander", "now")
    assert first["time_ns"] < later["time_ns"] + SECOND
    assert (first["epoch"], first["disruptions"]) == (later["epoch"], 0)


def test_a_consent_that_is_used_after_its_command_has_ended_leaves_no_file(plant, counter):
    plant.boot("press", *counter.flags)
    counter.jump(1000 * SECOND)
    wait_for(lambda: plant.in_guest("press", "status")["needs_new_epoch"], 20, "wait for a new epoch")
    plant.kill(plant.agents["press"])
    asked = plant.start(PREFIX / "bin/cotime", "new-epoch", "press", "--regions", plant.regions)
    file = plant.regions / "consent-guest-press"
    assert asked.wait(60) == 3 and file.exists()
    plant.boot("press", *counter.flags)
    wait_for(lambda: not file.exists(), 10, "end of the consent")


def test_a_consent_mends_a_ceiling_at_the_end_of_its_range(plant):
    plant.start_daemon()
    plant.boot("press")
    quantum = 2**16
    with open(f"{plant.clock('press')}.ceiling", "r+b") as file:
        words = memoryview(mmap.mmap(file.fileno(), 8)).cast("Q")

    def stands_at_the_end():
        words[0] = 2**62 - quantum + words[0] % quantum
        return plant.in_guest("press", "now")["time_ns"] > 2**61

    wait_for(stands_at_the_end, 20, "held clock")
    wait_for(lambda: plant.in_guest("press", "status")["needs_new_epoch"], 20, "wait for a new epoch")
    plant.in_guest("press", "new-epoch")
    plant.wait_until("press", "SYNCED")
