#!/usr/bin/python3 -B
"""Starts 16 agents among busy guests, and says where their main threads' time went until each was ready.

Usage: dense_start.py AGENT GUESTS_A_CORE NICE, under taskset. NICE is that of each guest's loop.
It changes only the agent's share within its guest, since a guest is a session:
19 gives it 68 to 1, and the unit 100 to 1.
"""

import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

agent, density, nice = sys.argv[1:]
cores = sorted(os.sched_getaffinity(0))
gate, opener = os.pipe()
guests, sockets = [], []


def measure(index):
    sockets[index].recv(99)
    took = time.monotonic() - began
    cpu, waited, turns = map(int, Path(f"/proc/{guests[index].pid}/schedstat").read_text().split())
    return took, cpu / 1e6, waited / 1e9, turns


with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    try:
        for n in range(int(density) * len(cores)):
            line = f"exec 3<&0; nice -n {nice} timeout --foreground 40"
            line += " sh -c 'read x; while :; do :; done' <&3 &"
            if n < 16:
                sockets.append(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
                sockets[n].bind(f"{folder}/notify{n}")
                sockets[n].settimeout(30)
                line += f" read x; NOTIFY_SOCKET={folder}/notify{n} COTIME_WATCHDOG=1 exec {agent} --name {n}"
                line += f" --regions {folder}/regions --clock {folder}/{n}/clock"
                line += f" --state {folder}/state{n} 2>/dev/null"
            plain = ["taskset", "-c", str(cores[n % len(cores)]), "setpriv", "--bounding-set=-all"]
            guests.append(subprocess.Popen([*plain, "sh", "-c", line], stdin=gate, start_new_session=True))
        time.sleep(1)
        began = time.monotonic()
        os.close(opener)
        columns = zip(*ThreadPoolExecutor(16).map(measure, range(16)))
        for name, column in zip(("s", "CPU ms", "runnable s", "turns"), columns):
            print(f"{name} {min(column):.2f} {statistics.median(column):.2f} {max(column):.2f}", end="; ")
        print()
    finally:
        for guest in guests:
            os.killpg(guest.pid, 9)
        for guest in guests:
            guest.wait()
