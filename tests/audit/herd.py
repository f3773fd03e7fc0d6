"""When each guest's rounds reached the host, from `cotime capture`, and whether they ever came as a herd."""

import struct
from bisect import bisect_right
from collections import Counter

SYNC_HZ = 128
MOST_IN_100_MS = 4 * SYNC_HZ / 10 + 8
# A burst's exchanges are microseconds apart. One that is held up for longer counts twice, which is strict.
BURST_NS = 200_000
PARTS = 8


def requests_in(file):
    data, at = file.read_bytes(), 24
    while at + 16 + 15 <= len(data):
        seconds, ns, size, _ = struct.unpack_from("<4I", data, at)
        if data[at + 16 + 14] & 0xF == 1:  # Delay_Req, after the Ethernet header.
            yield seconds * 10**9 + ns
        at += 16 + size


def rounds_in(folder):
    times = sorted(time for file in folder.glob("*.pcap") for time in requests_in(file))
    return [time for before, time in zip([0, *times], times) if time - before > BURST_NS]


def busiest(rounds, span_ns):
    """The most rounds in any such span, and its start."""
    return max((bisect_right(rounds, time + span_ns) - i, time) for i, time in enumerate(rounds))


def crowding(rounds, at_ns, until_ns):
    """The busiest eighth of the period, against an even spread. None if few guests were running."""
    period = 10**9 // SYNC_HZ
    some = rounds[bisect_right(rounds, at_ns):bisect_right(rounds, until_ns)]
    parts = Counter(time % period * PARTS // period for time in some)
    return max(parts.values()) * PARTS / len(some) if len(some) * period > 12 * (until_ns - at_ns) else None
