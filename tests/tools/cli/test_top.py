"""`cotime top`, against a real daemon and against mock hosts on the loopback interface."""

import contextlib
import fcntl
import gzip
import json
import os
import pty
import re
import select
import socket
import struct
import termios
import threading

import pytest
from rig import PREFIX, cotime, run, wait_for

HOSTILE = "\x1b]0;owned\x07\x1b[2J\x9b\u202e%s%n{}"
PATIENT = ("--timeout", 30)


def metrics(statuses):
    lines = ['cotime_host_info{version="0.8.0"} 1']
    lines += [f'cotime_guest_status{{guest="{name}"}} {status}' for name, status in statuses.items()]
    return "\n".join(lines).encode() + b"\n"


def reply(body, *headers, status="200 OK"):
    lines = [f"HTTP/1.1 {status}", f"Content-Length: {len(body)}", *headers, "", ""]
    return "\r\n".join(lines).encode() + body


class Hosts:
    def __init__(self, stack):
        self.stack, self.replies = stack, {}

    def hung(self):
        """The kernel takes its connections, and nobody reads them."""
        self.listener = self.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        return f"127.0.0.1:{self.listener.getsockname()[1]}"

    def refusing(self):
        bound = self.stack.enter_context(socket.socket())
        bound.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{bound.getsockname()[1]}"

    def sending(self, data):
        address = self.hung()
        self.replies[address] = data
        threading.Thread(target=self.serve, args=(self.listener, address), daemon=True).start()
        self.stack.callback(self.listener.shutdown, socket.SHUT_RDWR)
        return address

    def serve(self, listener, address):
        with contextlib.suppress(OSError):  # The test has ended.
            while True:
                with listener.accept()[0] as line, contextlib.suppress(ConnectionError):
                    line.recv(4096)
                    line.sendall(self.replies[address])


@pytest.fixture
def hosts():
    with contextlib.ExitStack() as stack:
        yield Hosts(stack)


class Terminal:
    """It is 80 by 24, and keeps all that the command has written."""

    def __init__(self, plant, *arguments):
        self.master, self.slave = pty.openpty()
        fcntl.ioctl(self.slave, termios.TIOCSWINSZ, struct.pack("4H", 24, 80, 0, 0))
        self.modes, self.written = termios.tcgetattr(self.slave), b""
        environment = {name: value for name, value in os.environ.items() if name not in ("LINES", "COLUMNS")}
        self.process = plant.start(PREFIX / "bin/cotime", *arguments, stdin=self.slave, stdout=self.slave,
                                   env=environment | {"TERM": "vt100"})

    def read(self):
        while select.select([self.master], [], [], 0)[0]:
            self.written += os.read(self.master, 65536)
        return self.written

    def wait_for(self, text):
        wait_for(lambda: text.encode() in self.read(), 30, text)

    def press(self, keys):
        os.write(self.master, keys)

    def end(self):
        wait_for(lambda: self.read() and self.process.poll() is not None, 30, "the exit")
        assert termios.tcgetattr(self.slave) == self.modes
        return self.process.returncode


def top(*arguments, expect=0):
    return json.loads(cotime("top", "--once", "--json", *arguments, expect=expect).stdout)["hosts"]


def is_listening(address):
    with socket.socket() as line:
        return line.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0


def test_a_real_host_shows_the_same_by_its_regions_and_by_its_metrics(plant):
    def guests(*source, expect):
        [host] = top(*source, expect=expect)
        return {guest["name"]: (guest["status"], guest["why"]) for guest in host["guests"]}

    address = plant.free_address()
    plant.start_daemon(address)
    plant.boot("press")
    as_name = address.replace("127.0.0.1", "127.1")  # It is looked up as a name is, and only ever means this.
    sources = [("--regions", plant.regions), (address, *PATIENT), (as_name, *PATIENT)]
    wait_for(lambda: is_listening(address), 20, "the metrics")
    for source in sources:
        assert guests(*source, expect=0) == {"press": ("SYNCED", None)}
        assert top(*source)[0]["guests"][0]["version"] == cotime("--version").stdout.split()[1]
    assert guests("--clock", plant.clock("press"), expect=0) == {"this guest": ("SYNCED", None)}
    plant.kill(plant.agents["press"])
    wait_for(lambda: plant.on_host("status")["guests"][0]["status"] == "stale", 20, "a stale guest")
    for source in sources:
        assert guests(*source, expect=1) == {"press": ("stale", "agent is silent")}


def test_each_way_of_not_answering_is_named_and_spoils_no_other_host(hosts):
    sound, zipped = metrics({"press": 2}), "Content-Encoding: gzip"
    problems = {
        hosts.sending(reply(sound)): None,
        hosts.sending(reply(gzip.compress(sound), zipped)): None,
        hosts.sending(b"HTTP/1.0 200 OK\r\n\r\n" + sound): None,
        hosts.refusing(): "Connection refused",
        hosts.sending(b""): "hung up",
        hosts.sending(reply(sound)[:-5]): "hung up",
        hosts.sending(b"SSH-2.0-\xff\x00\r\n\r\n"): "reply is not HTTP",
        hosts.sending(reply(sound, status="500 Error")): "HTTP status 500",
        hosts.sending(reply(b"<html></html>")): "not cotime's metrics",
        hosts.sending(reply(gzip.compress(sound)[:-5], zipped)): "damaged reply",
        hosts.sending(reply(b"", zipped)): "damaged reply",
        hosts.sending(reply(gzip.compress(bytes(65 << 20), 1), zipped)): "reply is over 64 MiB",
        hosts.sending(b"HTTP/1.1 200 OK\r\nContent-Length: 99999999999\r\n\r\n"): "reply is over 64 MiB",
    }
    assert {host["name"]: host["problem"] for host in top(*problems, *PATIENT, expect=3)} == problems


def test_a_lack_of_descriptors_is_not_blamed_on_the_hosts(hosts):
    command = PREFIX / "bin/cotime", "top", "--once", *[hosts.hung()] * 64
    assert "cannot open a socket" in run("prlimit", "--nofile=32", *command, expect=3).stdout


def test_a_hung_host_runs_out_of_time(hosts):
    printed = cotime("top", "--once", hosts.hung(), expect=3).stdout
    assert re.search(r"unknown .* no answer in 800 ms", printed)


def test_400_hosts_are_drawn_while_ten_hang_and_the_keys_reach_the_rest(plant, hosts):
    healthy = {f"cell-{number}": 2 for number in range(24)}
    addresses = [hosts.hung() for _ in range(10)] + [hosts.sending(b"nonsense\r\n\r\n")]
    addresses += [hosts.sending(reply(metrics(healthy))) for _ in range(388)]
    changing = hosts.sending(reply(metrics(healthy)))
    terminal = Terminal(plant, "top", *addresses, changing, "--timeout", 3600, "--interval", 0.5)

    def shows(text):
        """Ctrl-L repaints the whole screen, where an update writes only what differs."""
        def is_painted():
            terminal.press(b"\f")
            return text.encode() in terminal.read()

        terminal.read()
        terminal.written = b"."
        wait_for(is_painted, 30, text)

    terminal.wait_for("GUEST")
    shows("389 of 400 hosts answer, 9336 of 9336 guests SYNCED")
    shows("reply is not HTTP")
    hosts.replies[changing] = reply(metrics(healthy | {"cell-7": -1}))
    shows("agent is silent")
    terminal.press(b" ")
    shows("21-40 of 401")
    terminal.press(b"g")
    shows("21-40 of 9347")
    terminal.press(b"q")
    assert terminal.end() == 0


def test_a_hostile_name_stays_text_on_the_screen_in_print_and_in_json(plant, hosts):
    address = hosts.sending(reply(metrics({HOSTILE: 1})))
    printed = cotime("top", "--once", address, *PATIENT, expect=1).stdout
    assert r"\x1b]0;owned\x07\x1b[2J\xc2\x9b\xe2\x80\xae%s%n{}" in printed
    as_json = cotime("top", "--once", "--json", address, *PATIENT, expect=1).stdout
    assert json.loads(as_json)["hosts"][0]["guests"][0]["name"] == HOSTILE
    assert re.fullmatch(r"[ -~\n]*", printed + as_json)
    terminal = Terminal(plant, "top", address, *PATIENT)
    terminal.wait_for(r"\x1b]0;owned")
    terminal.process.terminate()
    terminal.end()
    assert not re.search(b"[\x07\x80-\xff]|\x1b]", terminal.written)


def test_status_watch_in_a_terminal_is_the_same_screen(plant):
    plant.on_host("provision", "press")
    terminal = Terminal(plant, "status", "--watch", "--regions", plant.regions)
    terminal.wait_for("no agent has run")
    terminal.press(b"q")
    assert terminal.end() == 0


def test_bad_usage_is_refused(hosts, tmp_path):
    address = hosts.refusing()
    for typed in "127.0.0.1:0", "127.0.0.1:65536", f"{address}/metrics", f"{address} ":
        assert "is not HOST[:PORT]" in cotime("top", "--once", typed, expect=2).stderr
    assert "not both" in cotime("top", "--once", address, "--regions", tmp_path, expect=2).stderr
