"""Whatever is sent to the metrics port costs the daemon little memory and time, and its guests nothing."""

import contextlib
import random
import socket
import time

import pytest
from fuzzing import peak_kib, reply_on
from scraping import press, scrape, scrape_synced

pytestmark = pytest.mark.usefixtures("short_holdover")

GET = b"GET /metrics HTTP/1.1\r\nHost: host\r\n"
CHUNKED = GET + b"Transfer-Encoding: chunked\r\n\r\n"
SAMPLES = (GET + b"\r\n", GET + b'Accept-Encoding: br;q="0.5", gzip;q=1\r\n\r\n',
           GET + b"Content-Length: 5\r\n\r\nhello", CHUNKED + b"5;x=y\r\nhello\r\n0\r\nTrailer: z\r\n\r\n")
PIECES = (b"\r\n", b"\r\n ", b"\0", b",", b";", b'"', b"=", b"9", b"a: b\r\n")
MOST_GROWTH_KIB = 16 << 10


@pytest.fixture
def address(plant):
    address = plant.free_address()
    plant.start_daemon(address)
    plant.boot("press")
    scrape_synced(address)
    return address


def connect(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=5)


def reply_to(address, request):
    return reply_on(connect(address), request)


def mutated(draw):
    request = bytearray(draw.choice(SAMPLES))
    for _ in range(draw.randint(1, 4)):
        at = draw.randrange(len(request) + 1)
        piece = draw.choice([b"", draw.randbytes(1), request[at:at + draw.randint(1, 8)],
                             draw.choice(PIECES)])
        request[at:at + draw.choice([0, 0, 1, 9])] = piece * draw.choice([1, 1, 1, 40, 5000, 70_000])
    return bytes(request)


@pytest.mark.parametrize("start, filler, end", [
    (CHUNKED + b"0\r\nTrailer: ", 70_000, b"\r\n\r\n"), (CHUNKED + b"1;", 64 << 20, b""),
    (GET + b"Field: ", 64 << 20, b""), (GET + b"Content-Length: 67108864\r\n\r\n", 64 << 20, b"")
], ids=["trailer", "chunk", "field", "body"])
def test_no_part_of_a_request_is_taken_without_limit(plant, address, start, filler, end):
    before = peak_kib(plant.daemon)
    reply_to(address, start + b"a" * filler + end)
    assert press(scrape(address), "status") is not None
    assert peak_kib(plant.daemon) - before < MOST_GROWTH_KIB


def test_nor_are_fields_that_come_one_at_a_time(address):
    with connect(address) as line, pytest.raises(ConnectionError):
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        line.sendall(GET + b"a")
        for _ in range(500):
            time.sleep(0.005)
            line.sendall(b": " + b"b" * 4000 + b"\r\na")


def test_a_refusal_names_its_cause(address):
    assert reply_to(address, GET + b"Field: " + b"a" * 15_000 + b"\r\n\r\n").startswith(b"HTTP/1.1 200")
    assert reply_to(address, (GET + b"Field: ").ljust(16_384, b"a")).startswith(b"HTTP/1.1 431")
    assert reply_to(address, b"hello\r\n\r\n").startswith(b"HTTP/1.1 400")


@pytest.mark.parametrize("seed", range(2))
def test_a_guest_stays_synced_beside_drawn_requests_and_idle_connections(plant, address, seed):
    draw = random.Random(seed)
    before, peak = scrape_synced(address), peak_kib(plant.daemon)
    statuses = set()
    with contextlib.ExitStack() as idle:
        for count in range(2000):
            statuses.add(reply_to(address, mutated(draw))[9:12])
            if count % 8 == 0:
                idle.enter_context(connect(address)).sendall(GET)
                time.sleep(0.005)  # So that it lasts longer than the guest's holdover.
        after = scrape(address)
    assert statuses >= {b"200", b"400", b"404", b"431"}
    assert press(after, "status") == 2 and press(after, "dropouts_total") == press(before, "dropouts_total")
    assert peak_kib(plant.daemon) - peak < MOST_GROWTH_KIB
