#!/usr/bin/python3
"""Times `cotime top` on a fleet with sick hosts, and one daemon's scrape as its guests grow tenfold.

The pages come from the daemon's own metrics service, over made-up reports. For `top`, one page is recorded
and replayed by every host, since a real fleet does not render them on the operator's machine.
"""

import argparse
import gzip
import http.client
import selectors
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from prometheus import SOURCE, free_addresses

HUNG = 10


def scrape(address: str) -> bytes:
    connection = http.client.HTTPConnection(address, timeout=30)
    connection.request("GET", "/metrics")
    return connection.getresponse().read()


def is_ready(address: str, guests: int) -> bool:
    try:
        return scrape(address).count(b"\ncotime_guest_marked{") == guests
    except ConnectionError:
        return False


@contextmanager
def host(build: Path, guests: int) -> Iterator[str]:
    [address] = free_addresses(1)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, \
            subprocess.Popen([build / "bench/fleet_hosts", folder, str(guests), address]) as process:
        try:
            while process.poll() is None and not is_ready(address, guests):
                time.sleep(0.1)
            yield address
        finally:
            process.terminate()


def timed(work: Callable[[], object], times: int) -> list[float]:
    seconds = []
    for _ in range(times):
        start = time.monotonic()
        work()
        seconds.append(time.monotonic() - start)
    return seconds


def summary(seconds: list[float]) -> str:
    return f"median {statistics.median(seconds) * 1000:.1f} ms, worst {max(seconds) * 1000:.1f} ms"


def time_scrapes(build: Path) -> None:
    medians = []
    for guests in 240, 2400:
        with host(build, guests) as address:
            seconds = timed(lambda: scrape(address), 21)
        medians.append(statistics.median(seconds))
        print(f"a scrape of {guests} guests: {summary(seconds)}")
    print(f"their ratio: {medians[1] / medians[0]:.1f}")


def replay(listeners: selectors.BaseSelector) -> None:
    while True:
        for key, _ in listeners.select():
            listener, reply = key.data
            with listener.accept()[0] as line:
                line.recv(4096)
                line.sendall(reply)


def time_top(build: Path, count: int, guests: int) -> None:
    def listen(reply: bytes | None) -> str:
        listener = held.enter_context(socket.create_server(("127.0.0.1", 0)))
        if reply:
            listeners.register(listener, selectors.EVENT_READ, (listener, reply))
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def top(addresses: list[str]) -> None:
        printed = subprocess.run([build / "bin/cotime", "top", "--once", *addresses], capture_output=True,
                                 text=True, check=False).stdout
        expected = f"{len(sound)} of {len(addresses)} hosts answer, {len(sound) * (guests - 1)} of"
        if not printed.startswith(expected):  # The page has one guest with a dead agent.
            raise SystemExit(printed[:2000])

    with host(build, guests) as address:
        page = b"HTTP/1.0 200 OK\r\nContent-Encoding: gzip\r\n\r\n" + gzip.compress(scrape(address), 1)
    with ExitStack() as held:
        listeners = selectors.DefaultSelector()
        sick = [listen(None) for _ in range(HUNG)] + [listen(bytes(range(256)) + b"\r\n\r\n")]
        sound = [listen(page) for _ in range(count - len(sick))]
        threading.Thread(target=replay, args=(listeners,), daemon=True).start()
        print(f"top, {len(sound)} sound hosts: {summary(timed(lambda: top(sound), 7))}")
        print(f"top, with {HUNG} hung and one of nonsense: {summary(timed(lambda: top(sick + sound), 7))}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["top", "scrape"])
    parser.add_argument("--build", type=Path, default=SOURCE / "build")
    parser.add_argument("--hosts", type=int, default=400)
    parser.add_argument("--guests", type=int, default=24)
    options = parser.parse_args()
    if options.what == "top":
        time_top(options.build, options.hosts, options.guests)
    else:
        time_scrapes(options.build)


if __name__ == "__main__":
    main()
