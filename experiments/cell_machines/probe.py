"""Compares this host's system clock with its peers', apart from chronyd.

    probe.py PORT PEER...

It asks each peer 20 times a second. For each second it prints the time, the peer, and the offset and round
trip of the fastest exchange, in ns. The true offset is within half of that round trip of the one printed.
"""

import select
import socket
import struct
import sys
import time

PACKET = struct.Struct("qqq")  # When it was asked, received and answered.
SO_TIMESTAMPNS = 35


def main(port: int, names: list[str]) -> None:
    peers = {socket.gethostbyname(name): name for name in names}
    link = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    link.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    link.bind(("", port))
    fastest: dict[str, tuple[int, int]] = {}
    while True:
        for address in [*peers] * 20:
            link.sendto(PACKET.pack(time.time_ns(), 0, 0), (address, port))
            until = time.monotonic() + 0.05 / len(peers)
            while select.select([link], [], [], max(until - time.monotonic(), 0))[0]:
                data, [(_, _, stamp)], _, sender = link.recvmsg(PACKET.size, 64)
                seconds, nanoseconds = struct.unpack("qq", stamp)
                arrived = seconds * 10**9 + nanoseconds
                asked, received, answered = PACKET.unpack(data)
                if not received:
                    link.sendto(PACKET.pack(asked, arrived, time.time_ns()), sender)
                    continue
                out, back = received - asked, arrived - answered
                sample = out + back, (out - back) // 2
                fastest[sender[0]] = min(fastest.get(sender[0], sample), sample)
        for address, (round_trip, offset) in fastest.items():
            print(f"{time.time():.3f} {peers.get(address, address)} {offset} {round_trip}", flush=True)
        fastest.clear()


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2:])
